# 1207. Three ways in which a renewed token failed a LiveKit client

**Found by** a model that tested LiveKit's clients.

**Showed as** a hidden participant who lost her name after a move and a gateway's restart, a client with a name of 258 bytes that could not come back, and one with large metadata that nginx refused.

**Cause.** The gateway took a hidden participant's description from her token, which is blank after a move. A name that is set mid-call had a higher limit than a token's. nginx allows a URL 8 KiB by default.

**Fix.** The room tells a hidden participant who she is. Names have one limit. Our nginx settings allow 64 KiB.

**Test.** `TestAHiddenParticipantWhoWasMovedIsToldWhoSheIs` and `TestAProfileChangesOnlyWithTheGrant` fail without the first two. The third has no test.

**Cost.** None. HAProxy's default of 16 KiB was left, since it applies to every connection.
