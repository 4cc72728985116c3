# 4120: with one node down, a full disk or a clean stop halted the shard

**Found by** two models that tested the store on real processes.

## The full disk

**How it showed.** With one node down, another crashed while its disk was full. Space was freed 2 s after its start, and the shard still waited for the third node or an operator.

**Cause.** A node that could not write erased its mark, and waited for a comparison. One whose disk filled while it ran did the same.

**Fix.** A full disk now ends a run as a crash does. The node keeps its mark until it can write, the others go on without it, or all could compare logs.
Our first try gave the mark up as soon as a peer said that it led. The last node says so for a moment after it has lost its quorum, so the node now counts that leader's voters.

**Test.** `member.TestAFullDiskCostsNoMarkWhileANodeIsDown` plays both, and each has a mutant. The finder's scene is right.

**Cost.** None.

## The clean stop

**How it showed.** With one node down, a second was stopped cleanly, and the third crashed or was stopped before it was back. Both returned on whole disks, and the shard waited for the first. Nothing was lost.

**Cause.** A node that left a receipt erased its mark, and the receipt was only in its keeper's memory.

| Fix | Verdict |
| --- | --- |
| Keep the mark beside the receipt | `rejoin.pml` finds a loss, as `FLAW_A_RECEIPT_LEAVES_THE_MARK` |
| Keep receipts in their keeper's mark | We tried this in the model, with four stops and without the steps that admit and copy. It finds a loss with one bad disk, and none with today's rule |
| A receipt that has outlived its keeper's process counts only beside a second kind of mark on its own machine | **Chosen** |

In the second, the keeper crashes and leaves its mark behind. All three nodes wait and compare logs, and the keeper and the third node commit a write. The keeper then returns to its old disk and mark, and redeems the receipt of the second node, which has yet to take its new seat. Those two are a quorum without the write.

**Fix.** Before a node hands its receipt over, it turns its mark into a *stub*, which names that receipt and its keeper. A keeper lists its receipts in its own mark, and takes one out before it grants it.
A keeper that resumes from its mark inherits them, and grants those only to a node with the stub. Such a node does not wait while its keeper is away, unless a leader goes on, a peer waits, or all answer.
The last release takes a stub for a mark that proves nothing, and never sees an inherited receipt.

A second model read the design. It asked that a stub match only its own receipt, and that it be written before the handover.

**The model.** `rejoin.pml` lets the bad node offer any receipt at all, which covers every old mark that it could return to. With two stops Spin finds no loss in 7.9 million states, and finds one if any keeper's word will do.
With three stops it found none in the 27 million states that fitted in 6 GB.

**Tests.** `TestACleanStopAndACrashHaltNoShardWithANodeDown` has lost its mark, and has three more cases. `TestAStubIsGoodOnlyForItsOwnReceipt` and `TestOnlyANodeWithItsStubGetsAnInheritedReceipt` hold the guards. The finder's scene is right.

**Cost.** The model takes twice as long: 85 s for 42, on a busy machine. We did not finish a search with four stops, which is what the second option's loss takes. A mark is about 100 bytes longer while its node keeps a receipt. A store whose nodes are stopped one by one, and started with no reboot, may now go on with no comparison of logs, as it does after crashes.

**Left.** If all three run, and the keeper fails for good before the stopped node is back, the other two wait for an operator. So they do if the node crashes between the grant and its next mark.
The third node cannot tell the first case from one in which the stopped node ran on elsewhere with its keeper, and has come back on an old disk. To ask both peers for a receipt would halt a node that reboots while either is down.
`TestACleanStopHaltsNoShardWhoseKeeperThenStaysDown` is marked.
