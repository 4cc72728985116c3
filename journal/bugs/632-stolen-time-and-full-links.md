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

## A full fleet

**Seen.** `full-fleet-kill` was played in turns by c2244db and 442b4547, on 32 cores with no stolen time. The newer commit failed all three runs.

| | c2244db | 442b4547 |
| --- | --- | --- |
| Violations | None; 1,469; none | 115 unexplained gaps; 4 bystanders; 431 unexplained gaps |
| Gap p50 at the kill, ms | 156, 224, 168 | 114, 120, 126 |
| Gap p99 | 184, 14,025, 181 | 272, 252, 328 |
| Join p99 | 3,916, 8,372, 7,504 | 27,918, 1,499, 3,875 |

**Tracing.** We guessed that admission overshot, or that the waiting crowd flooded in after the kill. Three traced runs showed neither. The fleet stopped at a load of 0.79 to 0.83, and its two survivors then ran at 80 to 95%.
One run failed, with 651 gaps of about 500 ms in one second, during a garbage collection. A collection takes only some 50 ms of CPU there, which did not seem to be enough.

A lone one-core worker at the same load then showed it without any collection. Its core was slower for a second, so that it fell 140 ms of work behind. But some video was 600 ms late, and all 115 gaps were in the 30 busiest rooms.

**Cause.** Rooms shared each round of the loop by their heads. A room of eight with four cameras has nearly three times as many packets for each head as a room of three.
So the busiest rooms bore all of a shortage, and their frames passed the 400 ms after which they are of no use. That also set off shedding, which paused tiles for seconds.

**Fix** (a00b98ba†). A room's share grows by its own size for each 25 ms that its video has waited, up to six times. Rounds then get longer for everybody, which also makes a packet cheaper. Rooms that a crash has just brought get no such help.

That worker, with 660 people, was held to 75% of its CPU for a second, five times in each run. The first two rows ran in turns, on five shared cores.

| | Gap p99, ms | Paused tile-seconds | Frames usable, % |
| --- | --- | --- | --- |
| Shares by heads | 7,029; 4,899 | 2,847; 793 | 89.3; 95.7 |
| **Shares that grow with lateness** | 496; 236 | 0; 0 | 99.5; 99.9 |
| Commit c2244db, once | 29,994 | 20,861 | 68.5 |

The audio gap p99 was 125 and 107 ms before, and 126 and 115 after. On 32 cores `full-fleet-kill` then passed three runs of three, with gap p99s of 181, 236 and 215 ms. Collections on the survivors made video 80 to 112 ms late.

**Test.** `TestAShortShortageIsNotBorneByTheBusiestRoomsAlone`, in which a loop lost 133 ms and some video waited 349.

**The join p99 of 28 s is no queue.** It came again in the first of those runs. Two workers carry the same calls for a little less than three did, so after the kill the load fell under 0.7.
The fleet then let in 211 people whom it had refused for up to half a minute, and the figure counts from their first try. The other runs refuse them to the end, and so never count them.

**Still open.** Commit d6213b0b† passed only two runs of three, on a host that withheld 0, 1 and 11% of the time. The second had 127 gaps near no fault, which were not traced.
The gap p99s at the kill were 224, 246 and 404 ms. Survivors at a load of 0.8 have little to spare for a core that slows down, so the next thing to try is a lower limit for admission.

Four later runs all passed, on hosts that withheld nothing: one of 84afafbb†, and three in a row of 9ed221bf†, on 22 cores while a soak ran on the other ten. Their gap p99s at the kill were 345, 291, 196 and 317 ms.
So the 127 gaps did not come again, and their cause is still unknown. Admission's limit was not changed. [Bug 820](820-video-came-back-late.md) was mended in between, but nothing shows that it was the cause.
