# 380. A log that an era found unopened took joins from before the era

**Found by** the seeded simulation's [random eras](../simulation.md#meetings), in 1 of 1,100 seeds. It was not played on real processes.

**Showed as** a late copy of a join that entered the meeting after an era. Its sender, who had slept since, was then told that she had joined elsewhere.

**Cause.** The restored copy had the room's first claim and no entry. The era gave the room a version, so the store took it for opened and sent none with the `Assign`.
The owner opened it with version 0, and the era's end set no horizon.

**Fix.** Every `Assign` names the fleet's version.

**Test.** `TestALogThatAnEraFindsUnopenedTakesNoLateJoin` failed before.

**Cost.** Two bytes and a pass over the workers for each `Assign`, which is on the takeover path.
