# 55. Healthy calls were moved onto a worker that kept crashing

**Found by** a model that tested overload.

**Showed as** 13 s of silence in rooms that had done nothing.

**Cause.** A restarted worker has a new id, so it had no probation, and as the emptiest it drew rooms for balance. Each of its deaths counted against them, though they had run well elsewhere in between, until they were quarantined.

**Fix.** A worker's *name* remembers a young or repeated death. The next process of that name gets no rooms for balance, and others only if the rest are all but full, until it has run twice as long.
A planned move clears a room's row of crashes, since that owner survived it.

**Test.** `TestAWorkerThatKeepsCrashingIsNotFedHealthyCalls`, `TestCrashesWithAGoodRunBetweenThemAreNotInARow`.

**Cost.** After an innocent early death a worker stays underused for up to 5 minutes. The records are the leader's alone, so a new leader may feed a crash loop once more.

**Later.** The rule heaped everybody on one worker if all had such a record: [bug 262](262-crash-records-heap-rooms.md).
