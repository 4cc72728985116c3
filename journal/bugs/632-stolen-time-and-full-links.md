# 632: Seconds of paused video after stolen CPU, or behind a full link

## Stolen CPU

**Seen.** A host that withheld 2 to 8% of a worker's time could set off 10 s of paused tiles.

**Causes.** One loop could be full while the worker was not, so a little stolen time tipped it into shedding. Each step then took 5 s or more to come back.
And after any stall, the last viewer waited until all others had been sent all that they had missed.

**Fix.** All three are in [all-cores.md](../all-cores.md).

**Tests.** `TestTilesAreBackOnceALoopHasItsCoreAgain` was marked as expected to fail, and passes. `TestAGapLastsAboutAsLongAsItsStall` saw 477 ms for a stall of 189.
In `scenarios/real-stolen.yaml`, then with three workers, the gap p99 went from 571 to 208 ms in one run each. Admission let in 1,267 people and 1,090, so the second run was the lighter one.
Commit c2244db paused no tile in that run. The scenario now has a fourth worker, so that nobody is refused.

## A full link

**Seen.** When a worker sent more than its machine's link carried, people had gaps of many seconds.

**Cause.** Each viewer's estimator takes the common queue for its own. They do not converge on equal shares: some viewers keep HD, and others have their tiles paused for good.

The first trial used the simulator's `congest` at 60% for 14 s, on a lone worker with 327 people. It ran twice for each row.

| When most clients of several rooms suffer | Gap p99, s | Paused tile-seconds | Freezes |
| --- | --- | --- | --- |
| Nothing, as before | 16.0, 16.0 | 6,628, 5,458 | 5,262, 4,500 |
| Everybody keeps to the lowest layers | 4.1, 3.7 | 1,916, 1,674 | 4,832, 4,095 |
| And estimates are forgotten 800 ms later (8c8303aa, removed by a6dbd166) | 2.2, 2.1 | 1,589, 979 | 8,234, 7,866 |

Forgetting doubled the freezes. And neither can go by suffering alone: after a takeover, people who each have a slow link of their own also suffer together, and would lose their quality for 10 s.

**Fix.** Everybody keeps to the lowest layers when clients suffer together *and* the machine counts drops in its send queues. That was tried with 250 people behind a real `tbf` queue of 330 Mbit/s, for 24 s.

| | Frames usable, % | Gap p50, s | Gap p99, s | Paused tile-seconds |
| --- | --- | --- | --- | --- |
| Before | 68, 69 | 7.7, 6.8 | 22.7, 22.8 | 4,144, 4,900 |
| For 10 s at a time | 95, 95 | 1.7, 2.1 | 3.8, 4.2 | 662, 869 |
| For 10 s, and then twice as long each time | 94, 93 | 1.8, 2.3 | 4.2, 4.3 | 779, 906 |

Each try of the upper layers fills the link again, which is why the wait doubles. These runs were too short to show that gain.

**Test.** `TestEveryRoomKeepsToItsLowestLayersOnlyIfTheLinkIsKnownToBeFull`.

**Left.** The first gaps are still seconds, since estimates collapse before the worker can tell. A bottleneck outside the machine, such as a cloud's policer, leaves no count, and is met only by draining the worker. `--bandwidth` avoids both.

## Still open: a full fleet

`full-fleet-kill` was played in turns by c2244db and 442b4547, on 32 cores with no stolen time. The newer commit failed all three runs, which has not been traced.

| | c2244db | 442b4547 |
| --- | --- | --- |
| Violations | None; 1,469; none | 115 unexplained gaps; 4 bystanders; 431 unexplained gaps |
| Gap p50 at the kill, ms | 156, 224, 168 | 114, 120, 126 |
| Gap p99 | 184, 14,025, 181 | 272, 252, 328 |
| Join p99 | 3,916, 8,372, 7,504 | 27,918, 1,499, 3,875 |
