# 4560: a dead worker's people were billed until the store's leader changed

**Found by** a model that tried to break the fix of [4071](4071-most-takeovers-estimated-nothing.md). It was never released.

**Showed as** bills 48 to 72% too high. The only worker crashed, the store's leader was restarted 12 s later, and then the worker came back. After a frozen store, a good reading was also once refused as stale.

**Cause.** A follower forgets a silent worker after 10 s. As the leader it then dated the death to its predecessor's last commit.

**Fix.** An observer keeps the time at which it last heard a forgotten worker, for a day. A leader that had never heard the worker had nothing estimated. Across an outage, a reading is not held to the claim's time.
The finder's scene is now within 0.2%. If the whole store restarts while the room waits, bills were then up to 41% too low, where they had been up to 59% too high.

**Tests.** `TestANewLeaderKnowsWhenItLastHeardAWorkerThatItHadForgotten` failed without the fix. The rule for readings has no test.

**Cost.** Each store node keeps one time for each worker that has gone in the last day.

## When the whole store restarts

**Fix.** Each batch's header lists the owners that have been silent for 250 ms, with the time until which each ran. A leader that has never heard an owner goes by that list, or else by the last commit before its term, and lists the owner in turn.

We weighed claiming the room again for its dead owner, which needs no new format. That would have counted as a crash, worn the keys, and restarted an owner that was only cut off.

**Test.** `TestALeaderThatNeverHeardADeadWorkerGoesByTheLeadersBeforeIt` restarts the store twice. It replaces the test that asked for no estimate.

**Cost.** One byte in each batch, and about 18 for each silent owner. The leader goes through the owners four times a second.

**What cannot be known.** A worker that dies while the whole store is down, and whose room has no standby, takes its count with it. It is billed up to the start of the outage.

Our first form set the list only in the round that made it, and that round is mostly idle and dropped. A model that tested it on real processes found bills 15 to 45% too high. The test had committed every round, and now drops one before each.
