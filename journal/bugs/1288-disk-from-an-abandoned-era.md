# 1288. A disk from an abandoned era overwrote a running quorum

**Found by** a model that tried to break the fix of [bug 1010](1010-old-disk-wins.md).

**How it showed.** A store began a new era from one disk, and was later restored from copies that were older. When that one disk returned, the other two nodes stopped and took its log.

**Cause.** A later era outranked everything, and our fix compared only disks of one era. A restore that nobody declares goes back to the copy's era.

**Fix.** An era's first history is named above all that its nodes knew of. If a history of an earlier era has a higher name still, it began afterwards, so the two have forked.
A running quorum then goes on, and the odd node waits and says why. A comparison waits for an operator unless most of the nodes are in the later era.

**Test.** `member.TestADiskFromAnAbandonedEraReplacesNoOther` failed without the fix.

**Cost.** Such a disk does not heal by itself: the operator must move it aside.

**Left.** This rule rests on the clock, and `branches.pml` has no eras. If the clock at the restore was set back to before the abandoned era, or the previous release named the later history, the fork can go unseen.
