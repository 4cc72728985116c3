# 4885. With most disks hung, changes are refused only after 5 s

**Found by** a model that tested the store on real processes. It is open.

**Shows as** changes that stay pending for 5.2 s before any is refused, where P7 says a second. Their clients are told within a second that they wait, and nothing is lost.

**Cause.** The nodes still answer each other, so they have a leader. A shard counts as having no quorum once it has committed nothing for 5 s.

**Why it stays.** P7 also says that a slow quorum only delays changes. A second after a write was given to a disk, one that will never answer is just like one that will answer in the next second. Any threshold breaks one of the two promises, and a refusal for each slow sync would be met far more often.

**Test.** `store.TestChangesAreRefusedWithinASecondIfMostDisksHang` is marked. It also holds the bound of 6 s.
