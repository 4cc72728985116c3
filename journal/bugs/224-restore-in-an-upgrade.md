# 224. A restore in the middle of an upgrade used packet indexes again

**Found by** a model that tested the operator's tools. The fix of [153](153-crash-in-the-upgrade-drops-keys.md) had opened it.

**Showed as** some 600 indexes on two packets each, if the worker that took the rooms over, or the store node that won the comparison, was of 024a566.

**Cause.** Keys went on unless something showed a doubt, and older builds show none: their leaders name no history, and their workers neither log one nor heed a break.

**Fix.** Keys go on only with proof that the log is whole.

| Older | The proof, or what happens without it |
| --- | --- |
| The leader | Each of its terms counts as a history, since a comparison always begins one. A successor whose claim names none checks the log itself, after a drain too |
| The last owner | This leader has had a `Sync` from every worker that may have run the room since its last entry. Otherwise the claim names the history, and is a break |
| The successor | The leader replays the log. If keys must go, it commits a snapshot without them before it sends the room. That includes keys which have skipped ranges |

**Wrong guesses.** The first fix doubted only logs that named another history, and was right in one run of two with an old node: a log that was written under that node named none.
It sent its snapshot without committing it, so a drain to a second old worker brought the keys back. We had also tried to commit it with the claim, which changes in flight prevent.

**Tests.** `TestKeysGoOnInAMixedFleetOnlyWithProof`, `TestAnOwnerLeavesThoseBlocksUnderAnOlderLeaderToo` and those in `worker/doubt_test.go`.
On real processes the finder's script is right with an old worker, and in four runs of four with an old node. A restore among old workers, followed by a drain, left four of six people with replayed indexes before, and none now.
A drain that drops keys was run toward both releases: a gap of 125 ms on loopback, against 25 ms for one that keeps them.

**Cost.** On the takeover path, the leader replays each room that goes to an old worker, unless it comes from one that has been heard.
There is a handshake if an old worker dies across a change of leader, or takes a room that has been through a comparison. A plain crash or drain has none, now under an old leader too.
While an old node leads new workers, which the runbook's order avoids, each election costs what a comparison does.

**Where the line is.** These are decided by released binaries alone. The runbook's step, to empty all restored disks but one, covers them all: it was run with every process at 024a566.

- An old leader gives a room to an old worker. Neither knows of breaks.
- An old leader gives a new worker a log that an old one wrote. The successor sees exactly what it would after a plain crash, and doubting that is [bug 153](153-crash-in-the-upgrade-drops-keys.md).
  `TestKeysDoNotOutliveAnOlderOwnerAndAnOlderLeaderTogether` is expected to fail.
- An old owner that was replaced in the lost history returns, and raises its own ceilings.
- An old worker remembers only the last commit that it heard of. If a leader greets it and falls before listening, it is a witness of nothing.
- An old leader starts twice from one cold copy, and so repeats its term. That matters only to an owner that was replaced after the first start, and had not heard its own word commit.

An old worker also goes on with the feed of a client who has read past the restored log, unless both the leader and her gateway are new.

**Later,** a model that tried to break the fix showed that fork with only the workers old. A claim for an old worker whose predecessor was not heard now names its own position, and a gateway tells
whoever read that far to join again (`TestAClientThatReadPastABreakIsKeptFromAnOlderWorker`, and the finder's script). The Claim has two more fields.
It also showed people behind an old gateway joining again at a second break, with nothing lost. Such a gateway does not say who served them, so their keys date them, and the break had dropped that date
(`TestSomebodyWhoWasKeyedAfterOneBreakIsNotHeldToItAtTheNext`).
