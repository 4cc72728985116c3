# 1010. One old disk overwrote two good ones

**Found by** a model that tested the operator's tools.

**How it showed.** A store had once been restored from an early copy. Later one node returned on a copy from between that one and the restore, while a second node restarted.
The store went on from the old disk. A saved lock and a removal were gone.

**Cause.** Logs were ranked by term, and each history added a random number to the term. Between two branches, the rank meant nothing.

**Fix.** A history's first term follows the clock, and a comparison needs a proof that the best log is not from an abandoned branch. [The design](../store-branches.md) has the options.

**Tests.** Without the fix, `member.TestADiskFromAnAbandonedBranchReplacesNoOther` lost the 11 writes since the restore, and in `TestBranchesThatTheClockMisordersWaitForAnOperator` the nodes served.
Their first drafts also counted the writes that the restore itself gives up, and so failed with the fix too.

**Cost.** A stamp grows to about 7 KB, and a history's name takes 3 more bytes in a claim. If one node has missed the latest history while another returns on a disk
from an abandoned branch, or from over 63 comparisons ago, the shard now waits for an operator.
