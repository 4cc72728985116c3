# 1244. `POST /rooms` was refused for another shard's outage

**Found by** a model that tested the adding of shards.

**Showed as.** With one shard down, the call got 503 for idle rooms that were saved in the other.

**Cause.** Before its question can make anything, a gateway checks for an outage. For a name that no directory lists, it went by the worst shard of the chain.

**Fix.** If only part of the chain is down, it first asks a question that makes nothing, and goes on if a shard answers for the name.

**Test.** `TestARoomIsMadeWhileAnotherShardOfItsChainIsDown`.

**Cost.** One more round trip, in such an outage only.
