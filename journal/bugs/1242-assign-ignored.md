# 1242. A worker ignored a room that it was given

**Found by** a model that tested the adding of shards.

**How it showed.** Rooms answered nothing, while the store listed them on a healthy worker. That followed a restore of both shards. [Bug 1245](1245-call-lost-after-a-swap-of-shards.md) has the same cause.

**Cause.** A worker remembered for an hour that it had run a name for a later shard, and dropped any earlier shard's claim without a word. It counted on a gateway to delete that log, which happens only if the later shard still has the name.

**Fix.** A worker refuses only while it still runs the room for the later shard, and it then releases the claim, so that the store claims the room again.

**Test.** `e2e.TestANameGoesBackToItsEarlierShardIfBothAreRestored` failed without the fix.

**Cost.** Between a restore and the yield, the earlier shard may claim such a room several times.
