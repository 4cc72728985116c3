# 501. A disk that had been full failed its node much later

**Found by** a model that filled the store's disks from outside.

**Showed as** `the disk is full, so this node starts over` on a node with 267 MB free, in two runs of two. Another program had left it 5 MB across one change of segment, and had then freed the space.
The node stayed ready until its next change of segment, which can be hours later. A second node was stopped by then, so the shard was down until that returned. Nothing was lost.

**Cause.** The log's library makes each segment ahead of need. If that fails it keeps the error, tries no more, and gives the error to the write that needs the segment.

**Fix.** Once a second a node that has space looks for the spare segment. If there is none, its next write closes the library's log and opens it again, as a start does.

**Rejected.** Retrying the write that fails. We would have to find out how much of it had reached the disk, and on a disk that is still full each commit would read a segment again.

**A trap.** Opening the log rewrites its last segment as that was verified at the start, and cuts a torn record off it. A second time, that would have cut off everything since. The outline is now dropped once it is used.

**What failed.** At first we looked for the spare with `filepath.Glob`, which hides errors. A node that was out of file descriptors saw none, closed a healthy log, and lost its vote.
The finder showed that in four runs of six. `TestALogGoesOnWhileItsProcessCanOpenNoFile` holds it.

**Tests.** `TestADiskThatWasFullFailsNoLaterWrite` failed before. `TestLogMatchesASlice` now also reopens in this way, among trims and replaced ends.

**Cost.** One write waits while at most a segment is read, once after each such episode. A node whose disk gets space within a second of its next change of segment still starts over.
By reading, a disk that has bytes but no inodes or quota has its log opened again each second, until the node starts over.

The finder's scripts are right since, and so were 48 rounds of fills, frees and kills. It also saw a full node delete its copy though the new one could not fit, which leaves two disks of three. That was not followed up.

## A refusal blamed the workers

The same model saw `no worker has room for another meeting` from an idle fleet, when most of the store's disks were short of space. A gateway is not told which it is, so it now says that the cluster has no room.
