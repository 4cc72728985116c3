# 65. A drain with nowhere to go stalled the store's leader

**Found by** a model that tested overload.

**Showed as** slow acknowledgements and then an election, while a worker with thousands of rooms was drained in a fleet that had no place for them.

**Cause.** Each room was tried in turn, and each try searched all rooms for the next largest, under the leader's lock.

**Fix.** One room that nobody can take stands for all with the same seats, version and worker to avoid. The wait is logged once with its reason, and `lantern workers` shows it.

**Test.** `TestADrainWithNowhereToGoCostsLittleAndSaysWhy`.

**Cost.** None seen.
