# 2512: a crash in a store outage was billed for the whole outage

**Found by** a model that compared summaries with what a client's socket had counted. She got 345 kB, and was billed 1,088 kB, when her worker was killed one second into an outage of 15 s.

**The cause.** The estimate ran until the claim's time less the worker's silence. A leader counts only the silence that it has itself listened to, so after an outage the worker seemed to have run until just now.

**The fix.** If a leader has not heard the worker since the first second of its term, its claim also says when the outage before that term began. The estimate ends there.
A worker that forwarded through most of the outage is then counted too low, which is the side that a bill should err on. `silence_us` could not be changed instead, since media takes it for the latest time at which the old owner may have sent.

**Test.** `TestAWorkerThatDiesInAnOutageIsNotBilledForIt` failed without the fix.

**What that missed.** The finder's scene was right afterwards when all three nodes were killed. It was still wrong, 4 times of 4, when the leader and a follower were paused for 16 s, and the worker was killed after the first second.
That leader wakes in the same term, finds the worker's links closed, and counts no silence. She got about 350 kB, and was billed about 1,080. A gap of over a second between its rounds now counts as an outage too, and the test has that case.
