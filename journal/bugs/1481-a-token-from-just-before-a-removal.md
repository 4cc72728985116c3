# 1481. A token from just before a removal passed it

**Found by** a model that reviewed changed tests. One had gained a wait of 2 ms after it failed.

**Showed as** a join with a token that was signed under a millisecond before its holder's removal.

**Cause.** Tokens are dated by wall time, and the removal by the owner's copy of the shard's clock, which is a heartbeat's journey behind. Changes of grants and attributes had the same date.
We first took the window for a millisecond. But a shard's clock keeps any error that it began with, and one of under a second is never corrected for.

**Fix.** From room version 5, an entry says how far its owner's wall clock was ahead, and decisions hold against tokens up to then. A lead of over a second beyond the known skew is not believed.

**Test.** `TestSomebodyWhoHasJustLeftCanStillBeRemoved` has lost its wait. It fails without the fix, as does `TestDecisionsHoldAgainstATokenFromJustBeforeThemThoughTheShardsClockLags`.

**Cost.** Up to five bytes in a dated entry. A worker whose clock is under a second fast bars tokens that are signed that soon after a removal.

**Review.** A second model asked that repeats of admin calls still be ordered by the shard's clock, that an identity's cutoff never fall from one owner to the next, and that the manual state the cost. The first two already held.
