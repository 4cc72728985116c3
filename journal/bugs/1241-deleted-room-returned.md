# 1241. A deleted room returned after a restore, and was listed twice

**Found by** a model that tested the adding of shards.

**How it showed.** A saved room had been made again in an added shard, and the older shard was then restored from a copy that still had it. The list of saved rooms had the name twice. Half a minute after a `DELETE`, the room was back with its old settings.

**Cause.** Only directories showed a name in two shards, and an idle saved room is in none. The list simply joined the shards' own lists.

**Fix.** Whenever a later shard answers for a room, the gateway has the earlier ones yield it, as for [bug 1240](1240-restored-shard-hides-a-room.md). That covers the deletion.
The list now leaves out a room that a later shard of its chain has saved. A name lies on the same page in every shard, so the gateway reads the same pages there, and asks about no single room.

**Tests.** The case "a saved room" of `gateway.TestARestoredShardHidesNoRoomThatALaterOneHasSaved`, and `TestASavedRoomThatTwoShardsHaveIsListedOnce`, each failed without its fix.

**Cost.** A whole listing reads an added shard's saved rooms once more for each earlier shard. If that shard is down, the listing fails at an earlier page than it did.
