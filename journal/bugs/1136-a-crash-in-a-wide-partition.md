# 1136. A crash during a wide partition healed late

**Found by** a model that checked a record of clients' requests. [Bug 69](069-guard-misses-three-of-five.md) left it open.

**Showed as** a dead worker that kept its rooms while all gateways and over a fifth of the workers were cut off from the store.

**Cause.** The guard held back every verdict until a gateway confirmed it, even on a worker that the store had gone on hearing through the partition.

**Fix.** With no gateway, workers that go quiet a second or more after the mass are judged as usual, unless they are a mass themselves among those that were left.

**Test.** `TestTheGuardTellsALaterCrashFromAPartitionThatWidens`.

**Cost.** A partition that later takes one more worker gets that one failed, as it would with no guard.

**Still open** is a worker that dies behind the partition. The store gets no packet from there, so it sees the same whether that worker lives or not, and any rule that fails it fails all its living neighbours too.
`TestAWorkerThatDiesUnderTheGuardIsReplacedWithNoGateway` keeps its mark.
