# 1245. Calls were lost after one shard was taken out and another added

**Found by** a model that tested the adding of shards.

**How it showed.** Within an hour of those two steps, a worker's crash left three of eight calls silent for good. A drain kept their media, but no change was answered. No disk had been lost.

**Cause.** The successor had once run those names for the second shard. It remembered that by position, and so dropped the first shard's claims without telling the store.

**Fix.** It is that of [bug 1242](1242-assign-ignored.md). A worker refuses an earlier shard's claim only while it still runs the room for a later one, and then releases it.

**Test.** `e2e.TestANameGoesBackToItsEarlierShardIfBothAreRestored` reaches the same line, and failed without the fix. The finder's own steps wait for logs to expire, so they are no test here. They passed once after the fix.

**Cost.** It has none beyond that of 1242.
