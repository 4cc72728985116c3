# 3123. On a noisy machine, the test of a full link blamed lantern

**Found by** CI with `QUEUE_FLAGS=-noise`. `e2e.TestAWorkerWhoseLinkWasFullIsNotFilledAgain` found 7 of 11 rooms still behind the narrow link after 15 s.

**Cause,** from the servers' logs. The worker was found `impaired`, and four rooms had left it by 58.559 s. At 58.551 the other worker's loop had been held up for 150 ms for the third time, so from then on it stuttered, as the first did.
[No room moves between such workers](3003-rooms-moved-between-starved-workers.md), and that lasts five minutes. So lantern did as documented, and the test had assumed a machine that keeps time.
It discounted the standstills' length, which is no help against a state that they leave behind. This has nothing to do with [its first failure](3203-a-tests-link-always-dropped-the-same-voices.md).

**Fix,** in both tests of grey workers. If the rooms do not move, the test fails unless the independent controls saw a core stand still three times for 100 ms, or for 2% of the time. It is then listed as not judged, and still checks that everybody kept her keys.
Limits and workloads are unchanged, and `placement` tests the same rules in virtual time.

**Not changed.** A full link in a fleet that stutters all over keeps its rooms. Clients' loss cannot then be told from a shortage of CPU, and moves made that worse.

**Result.** With noise both tests passed ten of ten, but the full link's moves were not judged in nine. Without noise both passed ten of ten, and all were judged.
A model that checked the change calls it looser on a noisy machine, and the same on a quiet one.
