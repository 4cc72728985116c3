# 4154: a newcomer's first sound waited behind her tiles

**Found by** a model that traced the bystanders of large runs. It is [bug 821](821-new-tiles-hold-up-audio.md).

**Showed as** 6 to 14 audio gaps of just over 200 ms in 20 s, for 70 people who come and go on links of 4 Mbit/s. Some were newcomers, and some were viewers whose cameras all made a keyframe for one.

**Cause.** A link that carries all of a viewer's tiles has no estimate, so nothing paced it. The tiles' keyframes, and the cached frames behind them, filled its queue before the first feedback could come.

**Fix.** `bwe.allowance` models the link's queue while a keyframe's burst lasts, and holds video back in the worker, where audio can pass it. It starts from a guess of 3 Mbit/s, and takes the link's rate from how that first burst arrives.
Video that is paced at the link's true rate arrives no later than it would have through the queue.

The table has a viewer who starts three HD tiles from the cache, as the median of 40 seeds, in ms.

| Her link, in Mbit/s | 2 | 3 | 4 | 5 | 6 | 10 | 100 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Audio gap, before | 217 | 217 | 218 | 217 | 214 | 138 | 30 |
| After | 217 | 149 | 115 | 95 | 81 | 59 | 28 |
| Until all tiles have settled, before | 1,339 | 1,472 | 1,020 | 483 | 187 | 124 | 53 |
| After | 954 | 1,643 | 416 | 227 | 217 | 205 | 181 |

| Those 70 people on real processes, three runs each | Before | After |
| --- | --- | --- |
| Audio gaps of 200 ms or more | 14, 13, 11 | 0, 0, 0 |
| Speech lost, p99 in ms | 240, 281, 220 | 40, 40, 40 |
| Longest gap, p99 in ms | 1,839, 1,782, 1,454 | 725, 922, 727 |
| Freezes | 10, 26, 10 | 24, 31, 22 |

The runs before were played in turns with an earlier form of the fix, and those after a few minutes later.

**Cost.** A fast link is not known to be one until its first feedback. So a first page of HD tiles is whole about 130 ms later, once for each transport and owner. On links of 40 Mbit/s an earlier form took the median first picture from 33 ms to 60, and left joins as they were.

**What failed.**

| Form | Result |
| --- | --- |
| The bound holds for all video, always | The finder's case passed. But it held back screens and their repairs, and kept a queue standing that the estimator took for overload |
| It holds only when a tile starts | Live keyframes of several cameras still filled the queue, in one run of two |
| The brake is left to act on the same queue | What had been held back made a second surge, which gave an estimate to 22 of 40 links of 6 Mbit/s, where there had been 5, and to 8 of 10 Mbit/s |
| 48 KB may queue even on a link that has been measured | No gap, but listeners lost twice as much speech at p90 |
| It ends after 600 ms | What was still held left at once, and filled the queue |
| The modelled queue is kept when the link proves faster | The link lay idle meanwhile. On 5 Mbit/s, 7 of 1,000 seeds of `TestDownlinkFallsAndComesBack` passed its 400 ms for a new viewer. The slowest now takes 366 ms, against 276 with no bound at all |
| Every tile's keyframe goes ahead of any cached frames | No change |

**Left.** A link of under 3 Mbit/s can still be filled once. So can any link by a screen, or in the first 3 s after a handoff, when pictures come first.

**Tests.** `TestTilesThatStartFromTheCacheDoNotHoldUpAudio`, whose mark is lifted, and `TestANewViewersBurstIsFittedToHerLink`.
