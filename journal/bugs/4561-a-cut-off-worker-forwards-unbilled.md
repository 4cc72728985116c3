# 4561. A worker that had lost the store forwarded unbilled until a spare came

**Found by** a model that tried to break the fix of [4071](4071-most-takeovers-estimated-nothing.md).

**Showed as** bills 27 to 34% too low, when a worker lost its links to the store and no other could take its rooms for 12 s.

**Cause.** The estimate ends when the store last knew the worker to run. With no other worker there was no standby either.

**Fix.** The one server that knows the count is asked: an owner that a takeover stops sends its successor a last reading of everybody, unless that was its standby. A client's proof can stop it before it knows its successor, so the worker keeps the readings for that one's notice.
What passed after the claim is taken off by its rate, and shown as estimated. Our first form left that in, and was 0.1% too high.

**What failed before.** We let a worker with the verdict `cut_off` count as running until a gateway reported it lost. The finder's scene did not change, probably because its verdict is another.
To go by gateways for every verdict would bill a dead worker for as long as no gateway happens to report it.

**Tests.** `seeded.TestAWorkerThatForwardsOnWithNoStoreAndNoSpareIsBilledForThat` has lost its mark, and its worst stay of 43 is 0.17% out. `e2e.TestASummaryHasTheBytesOfAWorkerThatHadNoStoreAndNoStandby` plays the scene on real processes.

**Cost.** One round of readings from an owner that runs on through its takeover.

**Left.** The readings go once, by UDP. If they are lost, or no worker reaches the old one within 3 s, the estimate stands.
