# 1011. `lantern recover` wrote off a disk that it was not given

**Found by** a model that tested the operator's tools.

**How it showed.** One node was dead, one had booted without its volume, and the third was behind. `lantern recover` was given only the dead one, and went on from the third alone.
Once the volume was mounted, the last copy of a saved room was overwritten.

**Cause.** `checkLosses` subtracted only the unexplained disks from the holders, so a disk that was named as gone counted toward the majority that was left.

**Fix.** Unless most disks are really there, each missing one must be named. The command now fails as soon as the nodes refuse, with their reason, and withdraws its order.
It used to wait for its timeout, and point to the logs.

**Tests.** `member.TestRecoverWritesOffOnlyTheDisksThatItIsGiven` failed without the fix. The case "one gone and one empty" of `TestCompare` expected the loss.
It now expects the refusal, and a new case expects the old verdict once both disks are named.

**Cost.** An operator who has really lost both disks must name both.
