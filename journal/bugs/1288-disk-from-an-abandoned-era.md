# 1288. A disk from an abandoned era overwrote a running quorum

**Found by** a model that tried to break the fix of [bug 1010](1010-old-disk-wins.md).

**How it showed.** A store began a new era from one disk, and was later restored from copies that were older. When that one disk returned, the other two nodes stopped and took its log.

**Cause.** A later era outranked everything, and our fix compared only disks of one era. A restore that nobody declares goes back to the copy's era.

**Fix.** An era's first comparison keeps the names of the histories that its log had been in. A disk of an earlier era is overwritten only if it is in one of those, or if most nodes are in the later era. Otherwise the nodes wait for an operator.
A running quorum goes on if its history is named above all that the odd disk has heard of, and that node waits and says why.

Our first fix went by the clock alone, so a clock that was set back still lost the data. So did a disk that had begun its era and written nothing in it.

**Tests.** `member.TestADiskFromAnAbandonedEraReplacesNoOther` failed without the first fix, and `TestRandomSchedulesOfRestores` fails without the second.

**Cost.** Such a disk does not heal by itself: the operator must move it aside. Until then the shard cannot come back from the loss of its quorum, and after a clock was set back the disk stops it at once.
We tried to end that wait, and the attempt lost writes. [The design](../store-branches.md#what-no-rule-can-settle) shows why any would. `TestAnAbandonedEraStopsNoShard` is expected to fail.

## When most disks are the abandoned ones

After a clock was set back, two abandoned disks outrank the only live one, whose node then overwrote it. The same stamps arise when the one disk is the old one, which the store must survive by itself. So it has to go on from the two.

**Fix.** It need not destroy the third. Before a node follows another's log, it checks that its own history is among that log's, and that the next comparison kept a log which would have beaten its own in an election.
If not, it takes a whole copy, and its old log becomes a data directory of its own, which only an operator deletes. The check also covers a node that was ruled gone and returns with the only record of a write.
Leaving such a node unready was the other option. That would cost the shard a copy, for a fault that usually needs nobody.

**Tests.** `TestMostDisksOfAnAbandonedBranchDestroyNoOther` and `TestANodeThatWasRuledGoneKeepsWhatOnlyItHas` run a store from the folder, and find every write. Each has a mutant.
The first replaces a marked test that wanted the comparison itself to choose the one disk, which no rule can.

Running meetings no longer go with such a disk. Their workers have heard a later generation than the kept log's, so [they hand their rooms back](../evidence-of-a-loss.md), as after [a second restore](4021-a-second-restore-from-a-longer-log.md).
