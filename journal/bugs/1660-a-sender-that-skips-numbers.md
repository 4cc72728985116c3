# 1660. A sender that skips numbers gains nothing from its reports

**Found by** a model that reviewed the fix of [bug 1550](1550-a-late-successor-mutes-a-paused-stream.md). It is open.

**Shows as** 8.8 s lost after a pause and a wait for a worker, as before that fix. The sender was Pion, and had once skipped ten sequence numbers.

**Cause.** Its count of packets falls short of its indexes for good, so its reports are not believed.

**Tried.** The owner raised the stream's first index by a shortfall that two reports shared, if the count had risen between them. In the forwarder's tests nothing was then lost or replayed, unless the skip came just before the pause.
That came too late to be tried on real processes, so it was left out. It also has a cost: a sender that skips once is likely to do so again while the owner cannot log, and each such number would let one more packet be replayed.

**Test.** `TestAPausedStreamThatOnceSkippedNumbersLosesLittleInACrash` is expected to fail.
