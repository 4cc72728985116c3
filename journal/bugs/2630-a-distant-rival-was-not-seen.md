# 2630. Across regions, an old machine took its replacement's name

**Found by** writing the last acceptance test for [regions](../regions.md): with 240 ms between store nodes, a second node of one name must be refused.

**Showed as** the old machine being let in, and its running replacement being put out of the shard.

**Cause.** The leader asks whether a rival runs at the name's address, and takes silence for absence. That wait grew only by the round trip to that very address, which the leader had never dialled. So it was 200 ms.

**Fix.** A wait grows by the longest round trip that the node has measured to anybody, and a rival has 500 ms on top. Its two possible addresses are asked at once.
The first change alone was not enough behind a proxy, where a dial shows only the way to that.

**Cost.** A replacement whose old machine is silent waits 0.3 s longer.

**Test.** `member.TestASecondNodeOfOneNameIsRefusedAcrossRegions` failed before.

**The same wait kept followers unready.** Behind `lantern sim`'s proxies, with a round trip of 270 ms, they voted after 3.3 s and were still not ready after two minutes. Their check that they reach each other now has the 500 ms too.
