# 2230. Running meetings lost their locks with the store's disks

**Found by** a model that played the outages which an operator should expect.

**How it showed.** Every disk was lost, and the store was founded again as the runbook says. Strangers and removed people then got into all six locked meetings.

**Cause.** A new era started each room from the store's copy, and there was none.

**Fix.** Owners hand their rooms back in a [roll call](../roll-call.md).

**Tests.** `seeded.TestARunningMeetingKeepsItsLockWhateverHappensToTheDisks` fails if the store calls no roll. `TestRandomSchedulesOfRollCalls` plays restores at random, and four rules have mutants.

**Cost.** After a loss, changes wait 2 s longer.

## When the owner is lost too

A meeting whose owner was dead, or over 2 s late, still went on with no lock and no removals. We had passed over its standby's copy, since that may lack the last removal. But it lacks far less than an empty or old disk.

**Fix.** A `Sync` already lists a worker's copies. The roll call now recalls one if its standby has heard of a lost commit, no owner of that epoch has answered, and the copy is past the log's last entry. The room then goes to that standby, at a break.
The copy brings no summaries, since somebody whom it has may have left since, and been billed.

**Tests.** `seeded.TestAMeetingKeepsItsLockIfItsOwnerIsLostWithTheDisks` fails without the fix, and its two guards have mutants too.

A copy was up to 5.5 s old, so our first fix still lost a fresh lock. An owner now flags an append that changes who may come in, and the leader sends the standby those at once (`TestAStandbyHasALockAndARemovalAsSoonAsTheyAreAcknowledged`).

**Cost.** One more message for each change of policy and each removal, within the standbys' budget. Nothing stored changes. A standby of the last release answers that it has nothing.

`TestRandomSchedulesOfRollCalls` expected a room whose owner died to go back to the disks. Now it kills the standby too in half of those restores and expects the same. In the other half it lets the standby catch up, and expects that nothing is lost.

A model that reviewed the design noted that a standby which was cut off just before its room's deletion can bring the room back, as a zombie can. We could ignore a copy whose owner has answered without the room. But that owner may instead have been replaced, and a meeting that comes back locked does less harm than one that goes on open.

## When the owner is late, and has no standby

Such an owner still had the lock, and was only revoked.

**Fix.** An owner that a claim of a later generation stops leaves its *door*: the meeting's lock, waiting room and removals, as far as they had committed. Its worker sends that to the store ten times, once it can, and the leader passes it to the room's owner.
That takes it as it would a backup's, by the dates and only to keep people out. Somebody who has come back with a barred token is put out again.

**Tests.** `TestALockOutlastsAnOwnerThatHasNoStandbyAndMissesTheRollCall` has lost its mark, and now plays a removal and a new era too. `TestALateOwnerUndoesNothingThatWasDecidedSince` and `TestALateOwnerPassesOnNothingThatHadYetToCommit` hold its guards.

A model that tested this found that any later change of policy dropped the lock, since a policy had one date. The lock and the waiting room now have their own, in the successor and in the late owner (`TestALateOwnersLockOutlastsAnotherChangeOfPolicy`, `TestALateOwnersLockOutlastsAChangeOfPolicyThatIsPending`).

**Cost.** Ten small messages for each closed meeting whose owner is replaced alive after most nodes have restarted. It needs version 7.

**Left.** Until that worker is heard, nothing that runs knows of the lock, and strangers get in. `TestNoStrangerGetsInBeforeALateOwnerIsHeard` is marked. If it is dead too, or no log has the meeting any longer, the lock is gone. A saved lock comes back only for the running meeting. A readmission that got 404 in between leaves no record, so the removal returns, as in a restore.
