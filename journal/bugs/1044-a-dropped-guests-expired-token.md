# 1044. A guest who had been dropped joined with an expired token

**Found by** a model that tested an app's backend.

**Showed as** a join with a token that had expired 42 s before. Its holder had knocked once, and hung up.

**Cause.** A guest may wait for longer than her token lasts, and the room went on counting her as one after it had dropped her.

**Fix.** An expired token counts while the identity is listed, and for 30 s after it was dropped, which is as long as a participant has to come back.

**Test.** `TestADroppedGuestsExpiredTokenCountsOnlyForAWhile` fails without it.

**Cost.** A guest whose laptop sleeps for longer needs a fresh token. Before room version 5 the log has no time of her exit, so the old rule holds there. See also [1264](1264-a-guests-grace-was-too-short.md).
