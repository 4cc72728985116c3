# 821: New tiles hold up audio on a link that has no estimate

**Seen.** A soak plays 19 faults under 591 people with HD, whose links have 4 Mbit/s, 2% loss and a queue of 200 ms. It has no `slow_recovery`, but failed for 79 and then 82 `bystander_hit`.

**No fault caused those that we examined.** They were audio gaps of 211 to 228 ms, for one to four people at a time, up to 7 s after a fault. Two fifths of those people, on one worker with no fault at all, had 129 such gaps in 40 s and the joins before it.
The checker holds audio behind a narrow link to 200 ms only near a fault, and most of the soak is near one.

**Cause.** We modelled each viewer's queue in the worker, and logged each time that it passed 170 ms. In 139 cases of 140 the link had no estimate, since it carries all three tiles with room to spare. So nothing paced it.
Most of those queues were built in one instant: a tile starts from the cache, with a keyframe and up to 400 ms of frames, and at a join three tiles do. Audio then waits behind some 100 KB.

**Tried.** Commit 456c67ae† has the second kind of trial, and b8f7b3fb† removes it. Each row is one run of those 233 people.

| A tile that starts from the cache is sent | Audio gaps of 200 ms or more | Speech lost, p99 in ms |
| --- | --- | --- |
| At once, as now | 129 | 360, and 421 in another run |
| Its keyframe at once, and the rest at twice real time | 76 | 440 |
| The same at three times | 81 | 440 |
| 24 packets at once, and then 1,000 a second | 102 | 461 |
| The same at 500 a second | 84 | 421 |

In a repeat of the last row, 63 of the 84 gaps were in the first rush of joins. Pacing only spreads the burst: the queue still fills, and listeners lose as much speech.
To keep it short, every link would have to be paced at a few Mbit/s until it is measured. That would slow the first pictures of everybody with a fast link, so none was kept.

**A window.** The commit "Try holding a newcomer's first burst until her feedback comes" sends 64 KB from the caches, and the rest once feedback has measured the link. It passes the marked test, but little of that showed on real processes, so it was removed.

| | Without | With |
| --- | --- | --- |
| The test's audio gap at 3, 4 and 6 Mbit/s, mean of 20 seeds, in ms | 219, 218, 217 | 193, 144, 101 |
| 400 joins at 4 Mbit/s, in one run: audio gaps of over 150 and 200 ms | 62, 12 | 50, 10 |
| 400 joins with no limit: first pictures at p99, in ms | 115 | 192 |

Three live keyframes probably fill such a link's queue as well as a cache does.

**Fixed** as [bug 4154](4154-a-newcomers-sound-waits-behind-her-tiles.md), by a window that goes on at the link's measured rate, and that live keyframes open too.

**Test.** `TestTilesThatStartFromTheCacheDoNotHoldUpAudio`. Its listener's audio stopped for 224 ms.
