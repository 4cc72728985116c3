# 1136. The store is late after an outage

**Found by** models that ran the audit on busy cores. The slowest return took 9.1 s, after faults that overlapped. It is **not fixed**.

**What we tried.** We guessed that a second fault during a comparison of logs runs into one of the nodes' waits of 5 s. So we killed, stopped or paused two or three real nodes of an idle store 73 times,
in about two cases of three with a second fault within 1.3 s. The first answer came a median of 0.14 s after the last node's return, and 0.65 s at worst. That does not bear the guess out.

**What is left.** [Bug 740](740-slow-return-of-a-quorum.md) traced an earlier case to the CPU that verifying and loading a log takes, which an idle store does not need. We did not repeat the audits.
A shard that restarts whole at its peak, and a crash during a wide partition, remain known issues with marked tests.
