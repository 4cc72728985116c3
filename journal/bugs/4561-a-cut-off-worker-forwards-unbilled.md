# 4561: a worker that has lost the store forwards unbilled until a spare comes (open)

**Found by** a model that tried to break the fix of [4071](4071-most-takeovers-estimated-nothing.md).

**Shows as** bills 27 to 34% too low, when a worker loses its links to the store and no other can take its rooms for 12 s.

**Cause.** The estimate ends when the store last knew the worker to run. With no other worker there is no standby either.

**Tried.** We let a worker with the verdict `cut_off` count as running until a gateway reported it lost. The finder's scene did not change, probably because its verdict is another.
To go by gateways for every verdict would bill a dead worker for as long as no gateway happens to report it. That needs their word that they do hear it, so the attempt was dropped.

**Test.** `TestAWorkerThatForwardsOnWithNoStoreAndNoSpareIsBilledForThat` is marked.
