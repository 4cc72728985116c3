# 160. A second clean stop left no receipt

**Found by** a model that tested the store. 024a566 has it too.

**Showed as** a shard that waited for its dead node, after another node was restarted twice in quick succession.

**Cause.** A receipt is redeemed before Raft starts, and the next was left only by a node that had come to serve. A stop between the two lost the vote.

**Fix.** A node that has resumed leaves a receipt however early it is stopped.

**Test.** `TestANodeThatIsStoppedAsItResumesLeavesAnotherReceipt`.

**Cost.** None.
