# 4120: with one node down, a full disk or a clean stop halted the shard

**Found by** two models that tested the store on real processes.

## The full disk

**How it showed.** With one node down, another crashed while its disk was full. Space was freed 2 s after its start, and the shard still waited for the third node or an operator.

**Cause.** A node that could not write erased its mark, and waited for a comparison. One whose disk filled while it ran did the same.

**Fix.** A full disk now ends a run as a crash does. The node keeps its mark until it can write, the others go on without it, or all could compare logs.
Our first try gave the mark up as soon as a peer said that it led. The last node says so for a moment after it has lost its quorum, so the node now counts that leader's voters.

**Test.** `member.TestAFullDiskCostsNoMarkWhileANodeIsDown` plays both, and each has a mutant. The finder's scene is right.

**Cost.** None.

## The clean stop, which is open

**How it shows.** With one node down, a second is stopped cleanly, and the third crashes or is stopped before it is back. Both return on whole disks, and the shard waits for the first. Nothing is lost.

**Cause.** A node that leaves a receipt erases its mark, and the receipt is only in its keeper's memory.

| Fix | Verdict |
| --- | --- |
| Keep the mark beside the receipt | `rejoin.pml` finds a loss, as `FLAW_A_RECEIPT_LEAVES_THE_MARK` |
| Keep receipts in their keeper's mark | We tried this in the model, with four stops and without the steps that admit and copy. It finds a loss with one bad disk, and none with today's rule |
| A receipt that has outlived its keeper's process counts only beside a second kind of mark on its own machine | Not modelled, and not built. The node would have to hold that mark, and so not wait, until its keeper is back |

In the second, the keeper crashes and leaves its mark behind. All three nodes wait and compare logs, and the keeper and the third node commit a write. The keeper then returns to its old disk and mark, and redeems the receipt of the second node, which has yet to take its new seat. Those two are a quorum without the write.

**Test.** `member.TestACleanStopAndACrashHaltNoShardWithANodeDown` is expected to fail.
