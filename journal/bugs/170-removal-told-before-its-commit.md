# 170. A sleeper was told of a removal that had not committed

**Found by** the seeded simulation's [random meetings](../simulation.md#meetings), in 2 of their first 600 seeds. It was not played on real processes.

**Showed as** a feed that ended in `REMOVED`, and then `GONE`, while the store had no leader and the removal was in no log. Had the owner died then, her call would have ended for a decision that never took effect.

**Cause.** The fix of [bug 21](021-removed-is-invited-back.md) read the owner's state, which includes what it has only proposed, and answered at once. So did the answer after a meeting's end.

**Fix.** That answer waits for what has been proposed, as a join's refusal does.

**Test.** `TestASleeperHearsOfNoRemovalBeforeItCommits` failed before.

**Cost.** The resume of somebody who has left waits for one commit in a busy room, and for the quorum if an outage has caught a change in flight.
