# 1661. A sick worker was preferred to one that was short of memory

**Found by** a model that reviewed the fix of [bug 1087](1087-memory-of-a-restart.md), which caused it.

**Showed as** three of six new rooms that went to a stuttering worker, and were drained back, while the two well ones had 62% of their memory in use.

**Cause.** A shortage used the same back-off as sickness, and the sick worker was the emptiest. The guard also took such a worker for no spare capacity.

**Fix.** A shortage is no back-off. It has a smaller penalty of its own, and is a lesser flaw in a standby.

**Test.** `TestAWorkerThatIsShortOfMemoryIsPreferredToASickOne` failed before.

**Cost.** None.
