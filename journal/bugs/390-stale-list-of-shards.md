# 390. One gateway that missed a change of shards stopped the cluster

**Found by** a model that recorded a cluster under faults. 024a566 has it too.

**Showed as** every worker and every other gateway refused by the store, for good. The gateway had been cut off while the others restarted with a second shard. One join through it made a room in the old shard, under the old list.

**Cause.** An empty shard exempts a process that says that every shard has accepted its list, since it may have calls in the others. The stale gateway said so truly. Then the shard took the layout of whoever made its first room.

**Fix.** An empty shard makes a room only for a gateway that hashes names as most of its workers do, or in a tie as the one that started last. Until one has synced with a new leader, the header's layout decides.

**What failed.** We first had the nodes refuse any link whose layout differs from the one that a worker last synced under. The review broke that: one worker with a wrong list, first back after the nodes' restart, would have had a fleet with calls refused.
Then we asked for a majority alone. A model that tested the fix left one worker of two stale, and every new meeting got `FULL` for good.
Then the youngest worker won against any majority. Another such model booted a machine with the old list while the others were cut off from the empty shard: it split a room, and the rest were refused. The case "one that has booted since" failed before.

**Test.** `TestAProcessThatMissedAChangeOfShardsDecidesNoEmptyShardsLayout`. With the finder's probe all other processes now serve, with a shard added and with one taken out.

**Cost.** A pass over the workers for a shard's first room.

**Open.** Until that shard has a room, the stale gateway is ready and answers joins with `FULL`, so the probe still says that it is wrong. Refusing it sooner needs to know that it has nothing to lose, which a hello does not say.
`TestAGatewayThatMissedAChangeOfShardsIsToldSoByAnEmptyShard` is expected to fail.
And if a worker is stale too, and is the first to sync with a new leader of the empty shard, a join in those milliseconds still makes the room. That is by reading.
So does any join through a stale gateway if most of the workers that reach the shard are stale, or half with the youngest. With a stale majority the right gateways get `FULL` too, which the youngest had spared them. An empty shard has nothing but its workers to go by, and no list says when it was written. `TestMostWorkersThatMissedAChangeOfShardsDecideNoEmptyShardsLayout` is expected to fail.

**Old disks from before such a change** have rooms under the old list, so that shard refuses everybody, and they then leave the other shards too. The store cannot tell this from a fleet with a wrong list, and in both cases serving would split rooms.
A model that tested restores found it, and the refusal's advice misleading. It and the runbook now name this cause and its cure.

**Taking out a shard that still has logs** drops its removals and idempotency keys, as the first finder also showed. The runbook forbade it, but did not say how to see those logs. It now names the metric.
The other shards could refuse only if they knew of them, and must not wait for a shard that is taken out because it is lost. So no guard was added, and `TestAListThatLeavesOutAShardWithLogsIsRefused` is expected to fail.
