# 1136. The store is late after an outage

**Found by** models that ran the audit on busy cores. The slowest return took 9.1 s, after faults that overlapped. We found no delay of the store's own behind that, and changed nothing.

**What we tried.** We guessed that a second fault during a comparison of logs runs into one of the nodes' waits of 5 s. So we killed, stopped or paused two or three real nodes of an idle store 73 times,
in about two cases of three with a second fault within 1.3 s. The first answer came a median of 0.14 s after the last node's return, and 0.65 s at worst. That does not bear the guess out.

We then ran the audit once with the seed 2150615254 on four cores, with ten plays of `lose-quorum` and four of `store-storm`. The next commit came 0.31 to 0.71 s after each plain outage.
The storms gave 1.2, 1.3 and 2.2 s, but in each of those a node was still stopped or paused, and nodes that have all restarted need every peer. The commit came within 0.4 s of the last one's return.
So the audit's figure includes later faults, which may explain the 9.1 s too. That run kept every promise of the store. It broke one of media, with two untraced gaps of 225 and 330 ms on healthy workers.

**What is left.** [Bug 740](740-slow-return-of-a-quorum.md) traced an earlier case to the CPU that verifying and loading a log takes, which an idle store does not need.
A shard that restarts whole at its peak, and a crash during a wide partition, remain known issues with marked tests.
