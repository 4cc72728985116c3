# 99. Fifteen places where two documents disagreed

**Found by** a model that listed every promise.

**Cause.** A fact was stated twice, and a later change rewrote one copy.

**Fix.** Each was settled against the code, and most by correcting the stale copy. These needed a decision.

| Question | Answer |
| --- | --- |
| Does a slow quorum refuse changes? | Only once a room has 4 MiB waiting. To refuse none would take unbounded memory |
| Does a policy outlast a new era? | Yes, the stronger promise |
| Can clients get a worker failed? | Only one that they were moved to and never reached, which is how a bad rollout is caught |
| Is `room.ended` sent after a new era? | For every meeting that a surviving disk has. Nobody knows of the others |
| Is a gateway out within 600 ms on Kubernetes? | No: its probes cannot run that often. The manual says so |
| Does a drain lose no packet? | That stays the promise, and what breaks it is bug 87 |

**Test.** None.
