# 1660. A sender that skips numbers gains nothing from its reports

**Found by** a model that reviewed the fix of [bug 1550](1550-a-late-successor-mutes-a-paused-stream.md). It is open.

**Shows as** 8.8 s lost after a pause and a wait for a worker, as before that fix. The sender was Pion, and had once skipped ten sequence numbers.

**Cause.** Its count of packets falls short of its indexes for good, so its reports are not believed.

**Not built.** The owner could raise the stream's first index by each shortfall. But a sender that skips once is likely to do so again while the owner cannot log, and each such number would let one more packet be replayed.

**Test.** `TestAPausedStreamThatOnceSkippedNumbersLosesLittleInACrash` is expected to fail.
