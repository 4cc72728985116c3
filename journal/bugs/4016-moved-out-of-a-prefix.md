# 4016. A LiveKit client that was moved out of its key's prefix could never resume

**Found by** a model that moved a customer's participant to a room of the operator's.

**Showed as** 401 for her resume, and for her next join.

**Cause.** Her renewed token had the new room, and her old key's prefix as a claim. That claim was there to confine grants which the token should not have had ([bug 4011](4011-a-renewed-token-could-record.md)).

**Fix.** The claim is gone. A token's prefix is that of its key, and nothing else.

**Test.** `TestOnlyATokensKeyGivesItAPrefix` in `livekit/access` failed before.

**Cost.** None.
