# 2241. With a zone down, a node's crash stopped the shard

**Found by** a model that played the outages which an operator should expect.

**How it showed.** One node was down, and another crashed and restarted on its own disk. Changes were refused until `lantern recover`, and a worker that crashed meanwhile left its people dark.

**Cause.** No node trusted its disk after a crash.

**Fix.** A [mark in the machine's memory](../store-marks.md) proves the disk.

**Tests.** `member.TestTwoWholeNodesGoOnThroughCrashes` and `TestAShardWithANodeDownOutlivesCrashesOfTheOthers`. `member.TestANodeWhoseMachineHasRebootedWaits` is the same fault without the mark.
