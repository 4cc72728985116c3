# 1015. A replaced machine took its vote back

**Found by** a model that tested the operator's tools.

**How it showed.** A node was replaced at a new address, and the old machine's unit kept restarting it. When the new machine rebooted, the old one got the vote, and the new one then exited at every start.

**Cause.** The leader refused a second machine only while the first one answered.

**Fix.** A node whose own log says that its disk had the vote, and that finds the vote with another disk at another address, waits and says that it has been replaced. Emptying its disk makes it a new machine.
Refusing every disk that was ever replaced would have been simpler. But a node that once booted without its volume replaces its own disk, and must be able to mount that again.
Going by the leader's `--peers` would refuse the replacement, which the runbook starts before the others have its address.

**Tests.** `member.TestAReplacedMachineWaitsWhileItsReplacementRestarts` failed without the fix. `TestSupersededMachineStopsAndSaysWhy` now starts its second machine on an empty disk, since one with the replaced disk waits, as the runbook always said.

**Cost.** Moving a node back to an earlier machine takes emptying that machine's disk.

## Old machines could run a second store

**Found by** a model that read the journal.

**Cause.** A comparison gave every node a vote from the start if the known disks that could write were no majority of `--peers`. A quorum could then commit while most of the old disks never heard of it, and those still counted on each other.
The finder's case had one full disk and one empty. Restarting all nodes to shrink a store, or to grow one that had lost a disk, had the same flaw.

**Fix.** A comparison keeps the log's own list of voters, as `disks.pml` always assumed, and Raft then changes it a step at a time. A damaged disk that still has its id may vote at once, since it replaces no other.
Everybody votes from the start only at a founding, or once an operator has named every lost disk. We weighed having the full node note the change in its stamp, but a full disk may not take even that.

**Tests.** `TestANewDiskVotesOnlyOnceMostDisksKnowOfIt` was a marked failure. `TestAComparisonChangesNoVoter` and `TestANewDiskBesideAFullOneWaitsForAnOperator` failed without the fix too.

**Cost.** A shard of three that restarts with one disk full and another empty now waits for space, or for `lantern recover --gone`, which begins no era.

**Left.** Machines that were replaced before disks had ids can still do it. Their files are exactly those of a store of that release which was shut down and never touched, and such a store must open.
Nothing that they can reach knows better, since the running store has other addresses. `TestMachinesThatWereReplacedBeforeDisksHadIDsRunNoStore` is expected to fail.

**Tried again.** We had a comparison wait for `lantern recover` if its best log has several holders and names no disk. That took eight lines, and the marked test passed.
But every store of three nodes from such a release then stood still at its first start on this build, as `store.TestUpgradeOutvotesADamagedCopy` showed. The last release's manual promises that such data opens when this build is started on it, so we took the rule out again.
No rule can do both, since the two cases have the same files and hear the same peers. The rule would also help only if the replaced machines had been given this build.
