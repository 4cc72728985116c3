# 2230. Running meetings lost their locks with the store's disks

**Found by** a model that played the outages which an operator should expect.

**How it showed.** Every disk was lost, and the store was founded again as the runbook says. Strangers and removed people then got into all six locked meetings.

**Cause.** A new era started each room from the store's copy, and there was none.

**Fix.** Owners hand their rooms back in a [roll call](../roll-call.md).

**Tests.** `seeded.TestARunningMeetingKeepsItsLockWhateverHappensToTheDisks` fails if the store calls no roll. `TestRandomSchedulesOfRollCalls` plays restores at random, and four rules have mutants.

**Cost.** After a loss, changes wait 2 s longer.
