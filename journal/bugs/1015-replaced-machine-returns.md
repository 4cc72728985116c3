# 1015. A replaced machine took its vote back

**Found by** a model that tested the operator's tools.

**How it showed.** A node was replaced at a new address, and the old machine's unit kept restarting it. When the new machine rebooted, the old one got the vote, and the new one then exited at every start.

**Cause.** The leader refused a second machine only while the first one answered.

**Fix.** A node whose own log says that its disk had the vote, and that finds the vote with another disk at another address, waits and says that it has been replaced. Emptying its disk makes it a new machine.
Refusing every disk that was ever replaced would have been simpler. But a node that once booted without its volume replaces its own disk, and must be able to mount that again.
Going by the leader's `--peers` would refuse the replacement, which the runbook starts before the others have its address.

**Tests.** `member.TestAReplacedMachineWaitsWhileItsReplacementRestarts` failed without the fix. `TestSupersededMachineStopsAndSaysWhy` now starts its second machine on an empty disk, since one with the replaced disk waits, as the runbook always said.

**Cost.** Moving a node back to an earlier machine takes emptying that machine's disk.
