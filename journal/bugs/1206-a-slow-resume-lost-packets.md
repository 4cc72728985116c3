# 1206. A resume of several attempts lost reliable packets

**Found by** a model that tested LiveKit's clients.

**Showed as** 44 of 1,203 packets missing, over ten resumes that each took a second.

**Cause.** The SDK holds packets back during an attempt, and sends later ones between attempts. The gateway then reported the highest number that it had seen, so the SDK dropped those that it had never sent.

**Fix.** The gateway reports the last number before any gap, and keeps what follows until the gap is filled.

**Test.** `TestPacketsThatAResumeHeldBackAreAwaited` fails if gaps are skipped at once.

**Cost.** If a client skips a number for good, its later packets are 10 s late.
