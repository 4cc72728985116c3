# What is left to do after a claim

## The problem

From a claim until 2,000 people were connected took 48 to 66 ms, against a roofline of 17. [Standbys](standbys.md) take the gateways and the ICE restart out of a takeover, so the successor's own work is what remains.

`BenchmarkTakeover` is that work on one core. For 150 rooms of 14 it took 83 ms from whole logs, and 34 ms if the rooms had been loaded during a suspicion.
A kill has no suspicion, so it always paid the 83. It also waited for the store to send every log.

## A warm copy on the standby

| Option | Result |
| --- | --- |
| The owner sends its standby each entry | It needs a link between most pairs of workers, and a second source of truth for index ceilings. Not built |
| The standby asks the store for new records | The store would keep no state. But at the claim it would not know where to begin the Assign, which costs a round trip. Not built |
| **The store sends the standby the log, and then its new records** | Chosen (commit 79a05fd4). It is the `Prepare` of drains and suspicions, made continuable |

The leader looks at each room twice a second. It sends the new records if there are 16, or else after 5 s. A new leader learns from each worker's `Sync` what that has, so a change of leader sends no whole log.
A copy is continued only without a gap, in the same epoch, and in the same lineage of the store. Otherwise the worker asks for the whole log.

A copy drops its older records, and the owner fetches them again later. Until then nothing had done both to one journal. Its index of feeds still claimed to cover the dropped records,
so a client that resumed from before the snapshot missed every message. Two schedules caught that before it was committed.

## Where the time went

We recorded the successors with `perf`, from the first room's load until the last nomination. About 1,100 people without media were hit by a kill, with servers and clients on the same four cores.
These are microseconds of CPU for each person, from **one run each**. The load's own share varied from 17 to 26 between runs with the same code for it, so only the last step is clearly outside the noise.

| Each row adds to the last | All | The store's link | Loading | Forwarding loops | Of which probes | Last nomination, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Nominations, with no warm copy | 154 | 8.5 | 26 | 57 | 20 | 104 |
| Warm copies | 141 | 5.4 | 26 | 75 | 29 | 98 |
| All rooms' media before any room's resumes | 120 | 4.7 | 17 | 59 | 23 | 103 |
| Probes with the first report | 76 | 4.3 | 22 | 32 | 0 | 45 |

**We had guessed that loading was the largest part, and it was the probes.** A successor sends one padding packet on each silent stream, about ten for each person, and each person's went out ahead of the next one's nomination.
They now wait for the member's first report, 250 to 750 ms later (commit 08339bd5).

That went too far, in two ways. The probes on the three talker slots are what [shuts out an old owner that still runs](bugs/640-found-with-standbys.md), and a browser cannot ask for the lost first packet of a keyframe unless a packet came before it.
Both are back in the first flight, so part of that row's gain is given back. We did not measure how much.

**Not built: making the forwarder's members ahead of the claim.** That is 15 of the 22 µs of loading. But the claim changes every index block, so each member would be touched again anyway.
We estimate the gain at 2 to 3 ms for 2,000 people on eight cores. It would cost 13 KB more for each person, and a second path by which entries reach the media plane.

## At full size

Commit db085da7 ran with and without the naming of standbys, in turns, on one machine of 32 cores. Without it there are no nominations and no warm copies; both sides fetch missed media.
About 2,100 people were hit, and their rooms went to two successors. The scenarios were cut to 19 and 11 s. All runs are listed, in ms.

| `real-storm`, a pause | No standbys | Standbys |
| --- | --- | --- |
| Gap, p50 | 484, 484, 469 | 418 (void), 309, 301 |
| Gap, p99 | 674, 598, 594 | 592 (void), 446, 444 |
| Audio gap, p99 | 567, 561, 516 | 381 (void), 225, 227 |
| From the claim until the last room runs | 11, 16, 15 | 23 (void), 20, 18 |
| Workers' CPU-seconds | 122, 126, 116 | 147 (void), 112, 121 |

The void run had 9% of its CPU stolen. The first run without standbys failed on two unexplained gaps.

| `crash-storm`, a kill | No standbys | Standbys |
| --- | --- | --- |
| From the claim until the last room runs | 46, 42, 52 | 19, 32, 26 |
| From the fault until ICE is done, p99 | 136, 138, 133 | 65, 75, 77 |
| Gap, p50 | 163, 132, 140 | 113, 131, 143 |
| Gap, p99 | 223, 261, 237 | 207, 216, 192 |
| Workers' CPU-seconds | 108, 103, 105 | 108, 104, 107 |
| Workers' memory, MiB | 1,130, 1,135, 1,168 | 1,258, 1,279, 1,260 |
| The store's CPU-seconds | 10.5, 10.1, 10.5 | 10.3, 10.4, 10.7 |

The first row of the second table is what warm copies gain by themselves: about 20 ms after a kill. After a pause they gain nothing, since the wait for the verdict already hid the loading.
Standbys cost about 1% of the workers' CPU, which is within the noise, and about 20 KB for each person.

An earlier comparison of warm copies alone, at commit fa56d60a, fell on a host that stole 8 to 30% of the CPU. Five of its six runs were void.
The last room ran 97, 83 and 44 ms after the claim without copies, and 92, 57 and 50 ms with them.

The median person in the two sound runs of `real-storm` had these milliseconds:

| From the fault until | ms | Step |
| --- | --- | --- |
| The claim | 76 | Detection |
| The room runs | 86 | About 5 for the commit and the Assign, 4 in the loaders' queue, and 1 of work |
| The client has taken the nomination | 144 | 40 on the way. The simulated browser takes about 10 to turn |
| The first frame arrives | 238 | 80 from the publisher through the worker |

So the first frame comes about 215 ms after the last. The gap is 305 at the median, because it is the longest of each person's streams, and many of those still need a keyframe.
The targets of 210, 320 and 200 ms are missed, and so is that of 90 ms for `crash-storm`, where the machine is 80% busy, and more than half of that is the clients.

## Quicker evidence: tried, and not kept yet

Detection is now the largest step on the servers' side. We tried a build with three other constants: `QuickAfter` at 50 ms in place of 70, four urgent probes in place of six, and a Go client
that reports a silent worker after 300 ms in place of 600. It took turns with commit aa9f76aa, with 159 people on four cores and no network delay. All runs are listed, in ms.

| | As it is | Quicker |
| --- | --- | --- |
| A pause, until the claim | 71, 73, 82 | 61, 56, 57 |
| Its gap, p50 | 114, 109, 109 | 98, 88, 96 |
| Healthy workers failed by 16 cuts of 45 ms | 0, 0, 0 | 0, 0, 0 |
| A worker that only its clients have lost, the longest gap | 881, 884, 945 | 649, 711, 617 |

We had expected those cuts to fail a worker at 50 ms, and they did not. But that was a light load on a quiet machine, and [a busy one was once silent for 59 ms](quick-verdicts.md).
The 16 ms are not worth taking until `wrong-suspicion`, `stutter` and the soak have passed at full size with them, and we have not run those.

The client's shorter wait is not kept either. It falls inside the 450 ms of stall that the store may excuse, so a worker that only stood still could be emptied. That was not tested.
Better evidence would be that the standby answers a client while its owner does not. A page cannot make a browser send such a check, so the owner would have to notice the silence and the standby would have to check its pairs. That is not built, but [a probe does as much](lost-by-its-clients.md).
