# 1013. A node whose files were deleted went on voting

**Found by** a model that tested the store's disks.

**How it showed.** After its log and stamp were deleted, a node stayed ready and acknowledged changes. An operator who emptied the nodes one by one was left with no copy.

**Cause.** Writes to a deleted file succeed. The check that runs each second took a missing stamp for an empty disk, and did not look at the log.

**Fix.** That check now also asks whether the folder has the segments that the log needs, and whether the newest is still the same file. If not, the node leaves and takes a new copy.
For other damage it stays while the quorum needs it, but here its vote would stand for writes that it does not keep. If only the stamp is gone, the node writes it again from memory.
Counting that as damage was the first plan, but three nodes without stamps would then all have waited for each other, and lost a whole log at their next restart.

**Tests.** `member.TestANodeWhoseFilesAreDeletedTakesANewCopy` and `TestANodeWhoseFilesAreDeletedLeavesThoughTheQuorumNeedsIt` timed out without the fix. `TestRunningNodesPutTheirStampsBack` covers the stamp.

**Cost.** One listing of a folder each second. For up to that second the node still acknowledges, which is the same as losing its disk a second later.
