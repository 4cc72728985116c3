# 158. Drains trusted a crash loop, and distrusted a worker that had passed its trial

**Found by** a model that tested the fixes of [55](055-crash-loop-is-fed.md) and [67](067-drains-paused-for-good.md).

**Showed as** calls on a worker that kept crashing, in a fleet that was 1% full, when two workers drained at once. And as a drain that waited a minute more after its trial had succeeded.

**Cause.** A drain whose best destination is busy takes any idle one, and that second choice had its own list of conditions. A worker that had been unreachable always got the longest probation, since nothing could show it to be well. A trial does.

**Fix.** The second choice leaves out unproven workers. After a trial the probation is the ordinary one.

**Test.** `TestDrainsWaitForABusyWorkerRatherThanFeedOneThatKeepsCrashing`. `TestAHaltedDrainTriesTheUnreachedWorkerAgain` had let the drain take any time, and now allows 10 s.

**Cost.** None seen.
