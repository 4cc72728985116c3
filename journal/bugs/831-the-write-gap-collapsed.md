# 831. A slow leader asked for more packets

**Found by** the leaders' metrics in the first run of [the whole fleet](../fleet.md#the-whole-fleet-with-standbys).

**Showed as** one shard's commits taking 103 ms in place of 14 for about 15 s, on a machine that lost only 5% of its time. Its write gap was 5 ms, the least there is, where it had been 21 to 25.
The machine took in 43,000 packets a second, and 24,000 before.

**Cause.** The gap between a worker's writes grows with the number of busy workers. That number came from the answers sent, but a round answers each worker once, however many of its writes it holds.
With 20 rounds a second every worker looked nearly idle. So the gap fell, and we take it that the extra packets kept the rounds slow.

**Fix.** A worker counts as fully busy if it is answered in every round. In the third run the mean commit was 4 to 13 ms throughout, though the store also had that run's quietest machines.

**Test.** `TestWriteGapStaysWideWhileRoundsAreRare` ended at 5 ms before.
