# 1247. An added shard lacked the earlier cordons

**Found by** a model that tested the adding of shards.

**How it showed.** A cordoned worker restarted while the first shard was down, and the added shard gave it rooms.

**Cause.** A cordon is written to the shards that there are. A later one heard of it only through the worker, which learns it from the first shard.

**Fix.** `lantern shards set` ends by copying the first shard's cordons to the others. It does so after the new shard has its names, since gateways tell that of any later cordon. Cordons are kept as hashes, so the protocol gained two fields for those.

**Test.** `e2e.TestAnAddedShardKeepsTheEarlierCordons` failed without the copy.

**Cost.** A cordon that is undone in the instant of the copy may have to be undone again.
