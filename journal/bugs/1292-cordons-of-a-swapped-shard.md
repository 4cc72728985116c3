# 1292. A shard that took another's place lacked the cordons

**Found by** a model that tried to break the fix of [bug 1247](1247-cordons-of-an-added-shard.md).

**How it showed.** One shard was swapped for a new store, which later gave rooms to a cordoned worker.

**Cause.** Cordons were copied only when shards were added, and not when the names were hashed anew.

**Fix.** Both ways now end with the copy, at the same cost.

**Test.** `e2e.TestAShardThatTakesAnothersPlaceKeepsTheEarlierCordons` failed without the fix.

**Left.** By reading, a store that the last release founded can be [added](1251-spare-store-of-the-last-release.md), but not swapped in with one command. We did not run that.
