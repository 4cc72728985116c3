# 262. Workers that had all died young were not balanced

**Found by** a benchmark that kills the busier of two workers every 6 s ([the runs](../cost-of-the-fixes.md)).

**Showed as** 45% more people hit by each kill.

**Cause.** Since [bug 55](055-crash-loop-is-fed.md) a worker whose last process died young gets no rooms for balance. That held even if the worker that had them was no safer.

**Fix.** The records count only while some worker that takes rooms has none.

**Test.** `TestWorkersThatHaveAllDiedYoungStillShareTheRooms` plays the benchmark in virtual time. Each kill hit 3,900 people of 4,000 before, and hits 2,568.

**Cost.** None. One sound worker among many that crash still draws rooms up to a fill of 0.8, which is the purpose of the rule.
