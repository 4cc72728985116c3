# 1246. A shard that had lost its place stopped another's rooms

**Found by** a model that tested the adding of shards.

**How it showed.** An added shard was restored from before its addition. Until `lantern shards set` was repeated, questions about half of the healthy shard's rooms timed out, and a worker that restarted served no shard.

**Cause.** Servers did not follow that shard's leader, but its nodes had a quorum, so it counted as slow and was waited for. And a new process knows no list yet,
so the shard objected to the place that the process gave it, which closed the links to all shards.

**Fix.** A shard whose leader is not followed counts as unreachable. A later shard's objections are not heeded in a process's first 2 s, by when it has the first shard's list.

**Test.** `gateway.TestAShardThatHasLostItsPlaceKeepsNobodyFromAnothersRooms` failed without the first fix. The second was checked only by the finder's script.

**Cost.** In a cluster that has no list yet, a process whose later `--store` flags are in the wrong order says so 2 s later.
