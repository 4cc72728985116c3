# 830. Every shard filled the same empty worker

**Found by** the first and third runs of [the whole fleet](../fleet.md#the-whole-fleet-with-standbys). A tenth has one shard, and could not show it.

**Showed as** added and restarted workers with 4,000 to 5,400 people, in a fleet whose mean was 2,000. They then gave half of those away again. The run had 22,754 moves for balance.
Two machines whose workers had been empty went to about 140,000 packets a second within 12 s, filled their network, and gave gaps of up to 6.6 s.

**Causes.**

1. A shard binds rooms to an empty worker within milliseconds, and then moves them over about 15 s. Other shards learn of a move only once it is over. So each of the three planned to fill the worker by itself.
2. A heavy worker gave up its room with the greatest share of either its seats or its CPU. Where few rooms have media, those are the rooms with media, even if the worker is short only of seats. So a hundred workers' costliest rooms met on one.

**Fix.** A shard counts the rooms that it has bound to a worker once for each shard. If it is in fact alone, it goes on as those moves end, so the result is the same. A worker gives up the room that takes most of what it is shorter of.
We also weighed letting only a worker's home shard fill it. That takes three times as long, and fails in a small fleet whose heavy workers have no rooms of that shard.

**We fixed too little at first.** The first fix covered only moves for balance. In the third run no worker had over 3,800 people until the upgrade, and moves for balance fell to 6,029.
But each shard then drained 2,400 people onto the first worker that came back, which had 7,010. The rule now covers drains too, for rooms of up to 100 people. Applied to larger ones, it turned them away from their home workers, and two shards put large rooms on one worker. Three waves of an upgrade now take 4,137 moves in place of 3,973. **That last part has run only in virtual time.**

| Test | Before |
| --- | --- |
| `TestShardsTogetherFillANewWorkerOnlyOnce` | 1,620 people, where the others had 1,200 |
| `TestANewWorkerDoesNotGetEverybodysCostliestRoom` | A load of 0.22, where another worker had 0.06 |
| `TestShardsTogetherDoNotOverfillTheOnlyFreshWorkerOfAnUpgrade` | 3,060 people, on 3,000 seats |
