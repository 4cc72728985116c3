# 1522. A gateway far from the store gave a false 404

**Found by** a model that tested our fix of [1408](1408-a-first-try-was-dated-late.md), before any release had it.

**Showed as.** Through a gateway 100 ms from the store, a lock or a removal just after a meeting's first join was said to be for an earlier meeting.

**Cause.** That gateway read the shard's clock 100 ms late, and we had allowed 50. We had seen this, and wrongly written it down as a cost.

**Fix.** The gateway adds its least round trip to the leader to the date of a first try. The greeting of each leader gives a first sample, so a call that is held up is not its own measure.

**Test.** `TestAFirstTryIsDatedLateByTheStoresDistanceAndNotByItsOwnDelay`.

**Cost.** The window in which either order can result is longer by that round trip.
