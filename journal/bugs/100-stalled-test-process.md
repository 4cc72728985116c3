# 100. A store test failed because its own process stood still

**Found by** whoever ran `make test` on a fresh clone, in two runs of two. It failed again in one of our own full runs.

**Showed as** `a room moved` in `TestLeaderWithASlowDiskDelaysNobody`: a fake worker was silent for 400 to 500 ms during the set-up, and was rightly failed.

**Cause.** Go runs as many parallel tests as there are cores, and each of these starts three nodes or more. All 29 began in the same instant, and the slow-disk tests then restarted nodes under workers that were already running.
We sampled the test's process on an idle machine of 32 cores, twice each way:

| Tests at once | Most runnable threads | Its threads' wait for a core, in all | Longest stall |
| --- | --- | --- | --- |
| 29 | 175, 198 | 38 s, 32 s | 132 ms, 268 ms |
| 8 | 23, 27 | 1.7 s, 1.2 s | 115 ms, 87 ms |

The 268 ms came with a pause of the collector of about 230 ms, which has to wait for every thread. Beside other work, stalls reached 960 ms, and the test failed as reported.

**Fix.** The package runs one test for every four cores. The slow-disk tests restart their nodes before any worker exists.

**Wrong guesses.** The heap's huge pages: a node in the test's process never asks for them. A real `fork` for a user namespace: it takes 28 ms, and not in this phase.
On the way we found a second cause of failures: the slow disk took `POLLERR` for the end of its filter, and every later sync then failed.

The excuse for a worker's own measured stall is gone, and so is the wait that summed all workers' progress for the same reason. In two runs of the whole package under the race detector,
on four cores that also built and ran other tests, no worker's heartbeat was over 110 ms from its last. A verdict takes 300. We still do not know what held up the collector for the 100 ms in the table.

Tests also drew their ports at random, and one could take the port of another's node while that was down. They now count.

**Cost.** The package's tests take about 10 s longer.
