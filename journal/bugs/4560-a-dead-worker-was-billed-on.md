# 4560: a dead worker's people were billed until the store's leader changed

**Found by** a model that tried to break the fix of [4071](4071-most-takeovers-estimated-nothing.md). It was never released.

**Showed as** bills 48 to 72% too high. The only worker crashed, the store's leader was restarted 12 s later, and then the worker came back. After a frozen store, a good reading was also once refused as stale.

**Cause.** A follower forgets a silent worker after 10 s. As the leader it then dated the death to its predecessor's last commit.

**Fix.** An observer keeps the time at which it last heard a forgotten worker, for a day. A leader that has never heard the worker has nothing estimated. Across an outage, a reading is not held to the claim's time.
The finder's scene is now within 0.2%. If the whole store restarts while the room waits, bills are up to 41% too low, where they were up to 59% too high. To be exact there, the verdict's time would have to be committed.

**Tests.** `TestANewLeaderKnowsWhenItLastHeardAWorkerThatItHadForgotten` and `TestALeaderThatNeverHeardADeadWorkerHasNothingEstimated` failed without the fix. The rule for readings has no test.

**Cost.** Each store node keeps one time for each worker that has gone in the last day.
