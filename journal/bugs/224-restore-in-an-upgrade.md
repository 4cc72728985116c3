# 224. A restore in the middle of an upgrade used packet indexes again

**Found by** a model that tested the operator's tools. The fix of [153](153-crash-in-the-upgrade-drops-keys.md) had opened it.

**Showed as** some 600 indexes on two packets each, if the worker that took the rooms over, or the store node that won the comparison, was of 024a566.

**Cause.** In both cases the claim names no history, so it was no break, though the log named an earlier one.

**Fix.** A log that names another history than the store's is broken, whatever the claim says. A new worker logs that itself. For an old one the leader replays the log, and sends it a snapshot without the keys. Lowering a room does the same.

**Wrong guess.** Committing that snapshot with the claim. It cannot be done while the room has changes in flight, and did not cure the finder's case.

**Tests.** `TestAnOlderWorkerIsGivenNoKeysFromBeforeABreak`, `TestASuccessorDoubtsALogWhoseHistoryTheStoreDoesNotName`, and the finder's script. With an old worker it is right. With an old node it was right once and wrong once.

**Cost.** On the takeover path: the leader replays each crashed room that goes to an old worker, unless an old build began the history. While an old node leads new workers, which the runbook's order avoids, a crash costs a handshake.

**Left.** A log that was written while an old node led, which names no history. Doubting that would cost a handshake at every crash under such a store. `TestAnOwnerLeavesThoseBlocksUnderAnOlderLeaderToo` is expected to fail, and shows it for an owner that runs on. The finder's wrong run, after a crash, has no test.
An old worker ends the call of a client who has read past the restored log, and does not have her join again. An old worker together with an old leader, or with a history that an old node began. A log whose snapshot an old worker wrote, which names no history: doubting those is bug 153.
And a drain to an old worker in the 30 s between a break and the next snapshot, for somebody who has no new keys yet.
