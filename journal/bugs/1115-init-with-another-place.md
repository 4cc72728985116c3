# 1115. `lantern init` accepted another place in silence

**Found by** a model that followed the guide to deployment.

**How it showed.** On a store that had been founded as 1/1, `lantern init --shard 2/2` succeeded, and said only that nothing was changed.

**Cause.** The command compared the store's id, and never learnt its place.

**Fix.** A running node tells the place that its log has committed. The command fails if it was given another, and names `lantern shards set`.

**Test.** `TestInitRefusesAnotherPlaceForARunningStore` in `cmd/lantern` failed without the fix.

**Cost.** A script that repeats `lantern init --shard 1/1` fails once a shard has been added. A repeat now also waits until the leader has loaded the rooms.
