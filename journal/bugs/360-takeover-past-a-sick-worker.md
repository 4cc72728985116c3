# 360. A takeover overloaded a healthy worker while a sick one stood empty

**Found by** a model that asked whether draining more [sick workers](086-neighbours-bursts.md) is safe in a crash.

**Showed as** a load of 1.35 on the one healthy survivor of three workers, in virtual time. Its own people would have had gaps. It was not played on real processes.

**Cause.** Admission counts a sick worker as part of the reserve, but a takeover ranked it behind every healthy one, however full.

**Fix.** A room that would bring the chosen worker to 0.8 goes to a sick one that has room, unless clients cannot reach that. A sick worker's drain stops at the same load, or it would bring the rooms back.
With no sick worker, a takeover chooses as before.

**Test.** `TestATakeoverUsesASickWorkerRatherThanOverloadAHealthyOne` failed before.

**Cost.** Those rooms suffer the sick worker's gaps until there is space. A takeover that overloads a worker looks through the fleet twice for each room.
