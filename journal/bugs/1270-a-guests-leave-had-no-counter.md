# 1270. Every WHIP guest whose time was up got 422

**Found by** a model that tried to break the fixes of who gets into a room.

**Showed as** "request counters start at 1" in place of 403.

**Cause.** The first fix of [1033](1033-a-refused-guest-was-in-the-room.md) sent the guest's leave with the counter 0, which a session refuses. Its test had a scripted session that took anything, and the probe counted only the answers 403, of which there were none. So both passed.

**Fix.** The leave has a counter.

**Test.** `TestAnOfferThatNobodyAdmitsIsRefusedOnceItsLeaveHasCommitted` runs a whole gateway, and fails without it.

**Cost.** None.
