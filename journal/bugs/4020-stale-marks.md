# 4020: stale marks let old disks pass for current ones

**Found by** a model that tested marks and lost disks on real processes.

**How it showed.** Two nodes crashed, and copies of their disks went on on spare machines. Later the first machines took over again, without a reboot. Both nodes trusted their disks, and the third set its log aside. Locks and removals were lost, and all nine calls ended.

**Cause.** A mark proves that a disk has all that its node had, and not that the store has stayed on that disk. Only a later era ended a run, and a server's evidence counted only in a roll call, which resumed nodes do not hold.

**Fix.** [Any witness of a later lineage ends a run](../evidence-of-a-loss.md), and the nodes then compare logs.

**Tests.** `member.TestAPeerStopsARunThatStaleMarksHaveBegun` and `store.TestAWorkerStopsNodesThatHaveAllReturnedToStaleMarks` each fail without their rule, as mutants show. The finder's scene and its three variants are right.

**Cost.** A `Hello` and a node's status have one or two more numbers. Nothing stored changes. After a clock was set back, a witness of an abandoned lineage stops a running shard.
