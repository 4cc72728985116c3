# 106. A store node with no leader was ready

**Found by** a model that tested the operator's tools, as a clean restart that stopped the shard while another node was copying the log.

**Showed as** a 200 from `/readyz` of a node that could not vote, so a rollout went on to the next one.

**Cause.** Readiness was decided once, as the node joined. A node that falls too far behind suspends Raft while it copies, and one that is cut off from its leader follows nobody. Neither took the answer back.

**Fix.** A node is not ready while it has no leader, which covers both. That the restarted node comes back at all is the fix of [6](006-clean-restart.md).

**Test.** `TestANodeThatHasLostItsLeaderIsNotInReach`. The finder's script was lost, and was not run again.

**Cost.** Every node is unready during an election, and in an outage.
