# 1402. A repeated deletion erased a later lock

**Found by** a model that tested the admin API under faults.

**Showed as.** A `DELETE` got 504, a lock was then saved, and the repeat deleted the room. A stranger joined.

**Cause.** The rule that a repeat lifts no later lock looked only at policies.

**Fix.** The repeat of a deletion gets 409 if anything has been set since its first try. We first asked this only of a saved room. The seeded model then showed, in 5 seeds of 200, that the repeat ended an unsaved meeting that had been locked since.

**Test.** `TestARepeatLiftsNoLockThatCameAfterIt`. An older test expected the bug: it repeated a lock and then a deletion on one room. It now gives each a room of its own.

**Cost.** A setting that was only for one meeting also brings the 409, since the timeline does not tell the two apart.
