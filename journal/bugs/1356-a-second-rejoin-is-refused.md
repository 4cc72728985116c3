# 1356. A second rejoin in a breakout was refused

**Found by** a model that tried to break the fixes of moves and of LiveKit's clients.

**Showed as** "the identity has joined on another connection", after one rejoin with a token for the breakout and another with one for the class.

**Cause.** Since [1225](1225-a-pass-outranked-a-fresh-token.md) the first goes by the token alone, so her record no longer had the dates of her pass. Those had to match because the pass supplied the grants.

**Fix.** A rejoin by a pass now has the grants of the stay that it continues. So the pass may also continue a stay that began with a rejoin by token, if it is for this meeting.

**Test.** `TestATransferTokenStillCountsAfterARejoinByToken` was marked as failing. `TestAnOldTransferTokenContinuesNoSessionInALaterMeeting` guards the other side.

**Cost.** None. She is still refused if over 1,024 people have left since she did, since the room has then forgotten her grants.

**What failed.** We first took any pass for this meeting. `TestAnOldTransferTokenContinuesOnlyItsOwnSession` showed that it could then take over a stay that another page had begun.
