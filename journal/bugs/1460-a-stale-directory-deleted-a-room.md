# 1460. A stale directory deleted a saved room

**Found by** one failure of `e2e.TestANameGoesBackToItsEarlierShardIfBothAreRestored`, on busy cores.

**How it showed.** Both shards of a name's chain were restored, so that only the earlier one had the room. The next person to join found it without its saved settings.

**Cause.** The earlier shard had a leader 20 ms before the later one. The gateway then saw the name in the first's new directory and in the second's old one, and told the first to delete its copy.
A gateway that was cut off from the later shard could have done that at any time, even to a room that had been locked since.

**Fix.** Two directories now only make the gateway ask for the room, each second until one is left. A shard yields only after a later one has answered that it has the room, which was already the rule for idle rooms.

**Test.** `gateway.TestADirectoryAloneTakesNoRoomFromAnEarlierShard` failed without the fix.

**Cost.** While the later shard is down, a restored shard keeps its old copy of such a room.
