# 2632. A test of two restored shards raced with the roll call

**Found by** a run of CI, in which `TestANameGoesBackToItsEarlierShardIfBothAreRestored` waited a minute for the room to go back.

**Cause.** The test rolled both shards' disks back, and left the worker running. If that had heard one heartbeat since the room was made again, it [handed the room back](../roll-call.md) to the later shard.
That is right, and loses nothing. But the test is about a name that nothing speaks for, and usually killed the nodes before that heartbeat.

**Fix.** The worker is restarted too. With a pause of a second before the kills, the old test failed and the new one passed three times. Its assertions are unchanged.

**It was a bug all the same.** A room that was younger than the last heartbeat was lost with its lock, which [bug 2901](2901-a-new-room-was-not-handed-back.md) mended. The pause has gone from the test, and the exception from P1.
Reading that fix showed three more ways for a worker's evidence to lag an acknowledgement. A heartbeat can be 100 ms older than an `Assign` that it follows, and replaced its revision. An `Assign` or an acknowledgement that came before the answer to a `Sync` did not count.
And a generation that rose within a lineage had the worker written off until its next heartbeat. [All three are closed](../evidence-of-a-loss.md). `shards.TestATestimonyNeverLagsAnAcknowledgement` has the first two, and the third has no test of its own.
