# 32. A room that was too new for every worker was silent for 2 minutes, and then deleted

**Found by** the journal, for killed workers. A model that tested the runbook found that a rollback by the book did it too, and so did a new era under workers of the first release.

**Showed as** silent calls and a name that nobody could join, and then a room gone with its metadata and no webhook.

**Cause.** Only an owner could change a room, and a room's version never fell. The store's one way out was to delete it. It did the same to a room that had no live worker at all.

**Fix.** Nothing is deleted. After 2 s the leader replays the log, and stores a snapshot of its end at the newest version that a worker has. The call goes on there, with its keys.
The replay has already applied a new era or a [break](../store-histories.md), so a worker that knows of neither finds no key that is in doubt.
The first release would not enforce a policy, a removal or a role. A room with one of those waits for a newer worker, says so in the leader's log, and raises the alert on rooms without an owner.

**Tests.** `TestARoomThatIsTooNewForEveryWorkerIsNotLost`. `operator/k7_rollback`, `operator/rollback_blocks_a_name` and `operator/new_era_in_upgrade` are right in one run each. `TestARoomThatNoWorkerCanRunGivesUpItsName` asked for the deletion, and is gone.
A model that tested the fix found its replacement weaker, so that now allows 5 s and not 200, and `TestALogThatCannotBeReplayedIsKept` is new. It also read that 16 large snapshots could overfill one batch: see `TestLargeRoomsAreLoweredInTurn`.

**Later.** Joins to a room that waits got no answer. The store now says so when asked for the owner. A first join and an admin call get `UNAVAILABLE` with the reason, and those in the room are told it as a `Waiting`.
`TestAJoinerIsToldThatARoomWaitsForANewerWorker` and `TestEverybodyIsToldThatARoomWaitsForANewerWorker` fail without it. The first had asked for `FULL`, which a gateway takes to mean that there is no room, and would have ended the call.

**Cost.** The leader replays up to 16 logs in a round, in its commit loop, and only in this case. A room that falls from version 3 to 2 has that version's shorter memory from then on.
One that falls to version 1 drops its history if that has a private message, a guest, a role or an earlier meeting: whoever is behind joins again, and webhooks still owed for it are not sent.
Such a worker sends no `room.ended` for a meeting that an era ended. The name of a room that waits cannot be used meanwhile.

**Rejected.** Deleting sooner loses the metadata. A fresh log with the metadata ends calls that can go on, and the first release tells their clients that they are gone for good.
