# 740. The store took 2.7 s to commit after its quorum was back

**Found by** the audit, with `SEED=2150615254` on four cores that ran every server and client ([692](692-open-finds-of-the-audit.md)). The limit is 2 s.

**Cause.** We could not get 2.7 s again: the same seed on 9f26f971 and three cores gave 1.01 s. The nodes' logs show no timeout in such a return. It is a chain of work that takes each node about half a second of CPU, and a saturated machine stretches that.
Each node verified its log. The winner then reopened its own for writing, and after it the others did. Only after the election did any node load the rooms, and a leader that was slow at that waited up to 400 ms to hand over.

**Fix.** The load [takes less CPU, and runs beside the rest](../store-load.md). A node that reopens its log begins a new segment, since the library took a median of 58 ms, and up to 569, to decode the old one on that machine.

**Figures.** Each row is one audit that played `lose-quorum` 30 times, on three cores of a machine that others were using. The runs were not in turns.

| Build | Median (ms) | The three slowest | Clients' lag in all |
| --- | --- | --- | --- |
| 9f26f971 | 850 | 1,345, 1,506, 1,597 | 16 s |
| 4984a5ee†, with the head start | 610 | 1,596, 1,664, 1,814 | 15 s |
| With one thread kept free of the load | 650 | 1,116, 1,187, 2,106 | 21 s |
| The same, with timers in the code | 690 | 1,599, 1,703, 2,123 | 38 s |

So the head start shortened the median, and not the tail. We guessed that the load was starving the join, and kept a thread free in ac54bab9†. That did not help, and 0073e0e2† took it out. The timers then showed the library's decoding.
We did not repeat the 30 plays after that last fix. The whole audit with the first seed then gave 1.73 s, with 41 s of lag. Reopening took 0.3 s of it, and waiting for the load 0.8 s.

**Left.** The margin is thin, and a machine that is starved enough will pass 2 s again. Most of what remains is the load, which spends a quarter of its time growing large rooms' buffers.

**A false alarm.** The third run said that six acknowledged entries of one room were lost. The audit's own reads of that log had all fallen into outages for 72 s, and the store keeps history for 50. One read ended at position 359, and the next began at 366.
