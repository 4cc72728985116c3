# 203. The room version rose while the last old worker was restarting

**Found by** a model that read the code.

**Showed as** version 3 for new rooms while the only worker of version 2 was down, in the placer's test. The runbook promises a free rollback until that one is upgraded.

**Cause.** The common version was that of the live workers.

**Fix.** A lost worker counts until another has its name, or the store forgets it after 10 s. One that a new leader has yet to hear counts by its rooms.

**Test.** `TestTheVersionWaitsForAnOldWorkerThatMayBeRestarting` fails without it.

**Cost.** If workers come back under new names, the version rises 10 s later.

**Limit.** A worker that is away for longer cannot be told from one that is gone. Its fleet's rooms are then [lowered](032-too-new-for-every-worker.md) if need be.
