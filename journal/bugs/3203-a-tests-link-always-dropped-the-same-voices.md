# 3203. A test's link always dropped the same voices

**Found by** repeating `e2e.TestAWorkerWhoseLinkWasFullIsNotFilledAgain`. In one of two runs the worker behind the narrow link was never emptied.

**Cause,** from that worker's log. The test's link was a token bucket with no jitter, and every voice sends a packet each 20 ms. So the packets came in the same order in each period, and the same ones found the bucket empty.
Of 22 people, 14 were reported with a loss of 10 to 37%, and six with none worth a report. Only in 4 of the 11 rooms did both people suffer. A worker is `impaired` if most people suffer in half of its rooms,
so the outcome depended on the moments at which the people had happened to join.

**Fix,** in the test. Its link drops early and at random as it fills, so that everybody loses the same share. Its capacity and the test's limits are unchanged, but a model that checked the change notes that such a link is easier to recognise.
The test then passed 11 of 11 runs, and still fails without the rule of [1137](2242-grey-workers-kept-their-rooms.md). The emptied worker gets rooms again after 71.2 s, which timers fix, against the test's limit of 75.

**Not changed.** We could count a room of two in which one suffers. But a call centre with a poor line, and an agent in every room, would then condemn each worker.
So a real link that drops this unevenly, under calls of two with sound alone, is still not recognised. That is a known issue. `plane.TestAFullLinkThatAlwaysDropsTheSameVoicesImpairsItsWorker` has that run's counts, and is marked.
They are much like that call centre's, so a fix needs more evidence, such as how the other workers' people fare. We have not measured how uneven a real link is.
