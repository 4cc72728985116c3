# 607. Old builds decided what they could not enforce

**Found by** upgrade tests with the released binaries, and by seeded schedules with the old clients' behaviour.

| Beside the first two releases | Why it is gone | Test now |
| --- | --- | --- |
| An old worker under an old leader used packet indexes twice after a restore, and a drain from one could cost a handshake | Old workers are refused, and this build neither joins nor uses an old store node | `TestOlderServersAreRefusedByNameAsEarlyAsTheyCanBeToldApart` |
| An old gateway dropped the fields that tell a rejoin from a join, wrote tickets without a history, and made a keyed call act twice | Old gateways are refused | The same |
| A meeting that ended before the last worker was upgraded forgot its removals early | Every log is raised when it is loaded | `TestAnOldRoomRisesWhenItIsLoadedAndItsRemovalsGetTheirDay` |
| An old client that was told to join again got past a removal or an end, or replaced her phone | It is told to upgrade instead | `TestAnOldClientIsToldToUpgradeAndNeverToJoinAgain`, `TestAnOldClientsRepeatedJoinStartsNoMeeting` |
| The first SDK's tiles stayed dead after a grant came back, and its first joins were refused by a gateway that was cut off | Those are faults in the old clients, which are no longer supported. The last release's SDK has neither | `sdk/js/test/released.test.ts` |

**Cause.** The cluster let any mix of three releases run, and tried to make up for each one's gaps.

**Fix.** [One committed cluster version](../cluster-version.md) has the design, the options and the cost.

**Two traps in the deletion.** The last release takes a missing capability flag for an old peer, so the flags are still sent, though nothing reads them.
And store nodes never ask each other for keepalives, so they went through the branch for old peers. Deleting that branch outright would have had every link between nodes time out each second.
