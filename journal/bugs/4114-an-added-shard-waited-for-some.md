# 4114. An added shard did not wait for the workers of most cells

**Found by** a model that tested cells. A fifth shard got its names, though the second cell's workers had never been restarted with it. No call was harmed, but the check of the operator's settings was missing.

**Cause.** Only the first shard asked its servers, and a worker links to three shards.

**Fix.** A worker tells every shard that it serves whether it is ready. A later shard says in its heartbeats that it awaits some, and the gateways, which link to all shards, pass that on to the first. `lantern shards set` names the servers that any shard awaits.

**Not chosen.** Every worker could link to the first shard and the pending one. It would keep those links until its next start, and two leaders would hear the whole fleet. The command cannot do the asking, since it ends before the restarts begin.

**Cost.** A worker that will not serve the new shard must have it in its settings, but does not show that it reaches it. A shard that is down holds nothing up, as before.

**Test.** `e2e.TestAnAddedShardWaitsForTheWorkersOfEveryCell`. The case that first showed it passes.
