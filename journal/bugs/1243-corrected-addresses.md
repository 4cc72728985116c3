# 1243. A pending shard's corrected addresses were never dialled

**Found by** a model that tested the adding of shards.

**How it showed.** `lantern shards set` was first given addresses that the servers could not reach. Every repeat with the right ones failed too.

**Cause.** A process kept its links to any shard whose id was unchanged, and learns other addresses only from a node that it reaches.

**Fix.** A pending shard is dialled anew when a list has other addresses for it. It has no calls to lose, so that costs nothing.

**Test.** `gateway.TestAPendingShardsCorrectedAddressIsDialled` failed without the fix.
