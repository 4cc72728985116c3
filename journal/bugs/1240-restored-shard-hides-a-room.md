# 1240. A restored shard's old copy of a room outlived the move of its name

**Found by** a model that tested the adding of shards.

**How it showed.** A name had passed to an added shard, and was saved there with a lock. The older shard was then restored from a copy that still had the name.
If the copy had a meeting, strangers joined that. [Bug 1241](1241-deleted-room-returned.md) has the same cause.

**Cause.** Gateways found a name in two shards only by their directories, and those list no idle saved room. A join followed any directory without asking.

**Fix.** A join follows a directory only if that is the last shard's of its chain, and otherwise asks the chain from its end. Whenever a later shard turns out to have a room, the gateway tells the earlier ones to yield it.
Checking every name of an older shard after each restore was the other option. Gateways cannot tell a restore from a power cut, and each would have asked about every room.

**Test.** Both cases of `gateway.TestARestoredShardHidesNoRoomThatALaterOneHasSaved` failed without the fix.

**Cost.** For a room that an older shard has kept, the first join at each gateway takes one more commit for each shard of its chain. A question about a room in an added shard sends one more message to each older one.
