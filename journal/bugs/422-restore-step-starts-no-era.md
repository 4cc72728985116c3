# 422. The runbook's step after a restore could start no era

**Found by** a model that followed the runbook.

**Showed as** an acknowledged change that was gone in the same era. Three disks of five had been restored, and two of those emptied.

**Cause.** "Empty all but one" read as all of the restored disks. An era needs most of the shard's disks to be empty.

**Fix.** The runbook says all of the shard's disks but one. With four of five emptied, the finder's script gets a new era.

**Test.** `TestCompare` holds the rule. The wording has none.
