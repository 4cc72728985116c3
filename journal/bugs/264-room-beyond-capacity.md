# 264. A room that had outgrown `--capacity` could not be drained

**Found by** a model that tested overload, by reading.

**Showed as** a drain that waited for ever in a fleet with little load, unless some worker was wholly empty.

**Cause.** Joins are refused by load, so a room can pass the seats of any worker. A planned move needed those seats.

**Fix.** Such a room may go, as a last resort, to a worker that could carry the whole load of its owner too.

**Test.** `TestARoomThatHasOutgrownEveryWorkerIsDrainedIfItsLoadFits` failed before.

**Cost.** Its new neighbours are then moved away for balance.
