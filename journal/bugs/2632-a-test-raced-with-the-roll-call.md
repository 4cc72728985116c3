# 2632. A test of two restored shards raced with the roll call

**Found by** a run of CI, in which `TestANameGoesBackToItsEarlierShardIfBothAreRestored` waited a minute for the room to go back.

**Cause.** The test rolled both shards' disks back, and left the worker running. If that had heard one heartbeat since the room was made again, it [handed the room back](../roll-call.md) to the later shard.
That is right, and loses nothing. But the test is about a name that nothing speaks for, and usually killed the nodes before that heartbeat.

**Fix.** The worker is restarted too. With a pause of a second before the kills, the old test failed and the new one passed three times. Its assertions are unchanged.
