# 6. A clean restart stopped a shard that had a healthy majority

**Found by** a model that tested the store, and one that tested ordinary hosts.

**Showed as** no quorum after SIGTERM and a start of one follower, if the other had a hung disk, a broken link to the leader, was stuck while joining, or was down while DNS took 450 ms.
The node with the hung disk was ready, so a rollout went on.

**Cause.** Three, all in how receipts were used. A voter that answered was counted toward a quorum, so the restarted node asked for a new ID that could not commit.
The keeper gave up its run, and the receipt with it, as soon as every peer answered at all. And a receipt had 400 ms to be handed over, look-up and handshake included.

**Fix.** A node redeems its receipt if no leader admits it within a second. A node gives up only if a comparison of logs can follow. The handover has seconds, prefers a sound keeper, and logs a failure.
A node whose write has waited 2 s is stalled: it is unready, is no heir, and counts toward no quorum. One that resumed at a new address takes a new ID once it can be spared,
since its peers dial the old one. See [store-members.md](../store-members.md).

**Tests.** `TestCleanRestartBesideANodeThatAnswersAndCannotVote`, `TestAReceiptIsLeftWithAPeerThatIsSlowToReach`, `TestANodeThatResumedAtANewAddressIsReachedThereInTheEnd`
and, on real processes, `TestHungDiskIsUnreadyAndAnotherNodeMayRestart`. All timed out before. `TestWhenALeaderlessNodeStops` has three more cases.
The probes `store/stuck-restart`, `store/link-restart`, `store/busy-restart` and `hosts/dns-slow-restart` were wrong, and are right.

**Cost.** One reading of the clock for each sync. Beside a broken link the shard is still down for a second or two after the node has read its disk (1.3 s in the probe). A stop may take 4 s longer if peers hang.

**A later fix.** A node that had been admitted under a new ID had given up its receipt. If another node failed before it had its vote, the shard waited for that one.
A node now redeems its receipt at once, whether or not there is a quorum, and is not ready while it is over 200 entries behind a peer. Only a node at a new address still tries for a new ID first, and so still has that window.
A node cannot know whether it left a receipt, so beside a paused peer any start now takes up to 200 ms longer. `rejoin.pml` already let a receipt be redeemed at any moment, and needed no new rule.
`TestCleanRestartWhileAnotherNodeFails` was an expected failure, and passes. `TestANodeThatResumesIsNotInReachUntilItHasCaughtUp` is new.
