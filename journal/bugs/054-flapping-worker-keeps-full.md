# 54. One flapping worker kept an idle fleet full

**Found by** a model that tested overload.

**Showed as** `FULL` for everybody, long after the crowd had gone, while one worker failed every few seconds.

**Cause.** Refusals go on for 5 s after any failure, since successors are slow to report the load that they took, and the dip would let a flood in. Each flap renewed the 5 s, though the worker had nobody on it.

**Fix.** Only the failure of a worker with people starts that wait, and it ends once the load has been low for 5 s together, whatever fails meanwhile.

**Test.** `TestAWorkerThatKeepsFailingDoesNotKeepAnIdleFleetFull`.

**Cost.** None seen.
