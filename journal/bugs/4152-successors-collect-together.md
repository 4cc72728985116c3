# 4152: every successor collected its heap 0.7 s after a takeover

**Found by** a model that traced the bystanders of two runs of one cell.

**Showed as** gaps of 200 to 400 ms for people on healthy workers, from 0.7 s after their worker, or another on its machine, had taken rooms.

**Cause.** A worker switched the collector off during a takeover, and [forced a collection](3270-a-postponed-collection-stops-the-loops.md) once 700 ms had passed without another room.
All successors start that clock at one commit, so they all collected together, while their new people were still settling. Loading a suspect's rooms started the same clock, though no room moved.

**Fix.** Nothing is forced, and the collector is never off. During a takeover the heap's goal is kept a reserve ahead of it. Afterwards the heap may grow by 0.25 to 1.25 times what the takeover allocated, at random, and `GOGC` returns with the next collection.
So that collection starts when the worker's own garbage calls for it. However many takeovers come, the goal is at most two reserves above the usual one, and the memory limit holds throughout. Loading a room ahead of its claim changes nothing.

**Cost.** For one cycle after a takeover the heap may be up to 128 MiB larger than usual, or twice the reserve of a worker that expects much video.
At first the heap could grow by a share of its whole size after any move, however small, and by up to three reserves. Rooms that trickled in then kept it there, and one cell's workers took 15.9 GB where they had taken 10.8. That run also had a second standby for each room.

**Why marking costs what it does.** A worker with 2,000 people, and the copies of as many more, has 88 MB of live heap. Ten collections of it took 117 ms of CPU each. The 0.4 to 1 s that the collector had reported is time on the clock for each of its threads, which is far more where they share cores.
Each person and her copy are about 165 objects, and the time goes on a cache miss for each. About a third are the logged slots and their blocks, an eighth the log's recent records, and no other kind has over 6%.
We had guessed at the pointers between a member's slots and streams, about 100 for each person. Those stay within a few objects, and by our count cost 3%. So no one change of layout would halve a collection, and we made none.

**Tried, and not kept.** A model had a loop with 60% of a core's work beside a heap that takes 1 s to mark. The table has how late the loop ran in five collections, in ms.

| | One process on one core | Three that collect together on four cores |
| --- | --- | --- |
| As it is | 353 to 420 | 545 to 2,239 |
| Two of Go's processors fewer, during the collection | Not possible: it has only one to spare | 50 to 582 |
| Goroutines that hold the spare processors in a raw sleep, so that none marks while idle | 27 to 34 | 236 to 625 |

Holding processors starved timers and the liveness agent for up to 2 s in other rows, since no processor then looks for another's work. Fewer processors cannot be undone until the collection ends, so a takeover that came meanwhile would have lacked them.

**Left.** A collection still takes every idle core, whenever it comes. On a worker with one core and 3,400 people that lasts 200 to 250 ms, in which its loop gets about a third of the core.

**Tests.** `memory.TestABurstIsCollectedOnlyOnceMoreGarbageHasFollowed`, `TestProcessesThatHadTheSameBurstGetDifferentGoals` and `TestBurstsThatNeverEndStillLetTheCollectorRun`.
