# 1660. A sender that skips numbers gains nothing from its reports

**Found by** a model that reviewed the fix of [bug 1550](1550-a-late-successor-mutes-a-paused-stream.md).

**Shows as** 8.8 s lost after a pause and a wait for a worker, as before that fix. The sender was Pion, and had once skipped ten sequence numbers.

**Cause.** Its count of packets falls short of its indexes for good, so its reports are not believed.

**Fix.** A report that counts every packet that came, and still falls short of the highest index, raises the stream's first index by the difference. A sender that counts too few, or nothing, is still not believed.
An earlier trial wanted two reports with the same shortfall, and so missed a skip just before a pause.

**Cost.** A sender that skips once is likely to do so again while the owner cannot log, and each such number lets one more packet be replayed. The promises already list that limit.

**Again after a crash.** An owner that had inherited the stream learned of no skips, since a report might be a replay. On real processes, a sender that skipped three numbers after its room's first crash lost 8.4 s at the second.
Such an owner now takes a report that was made after the takeover, and that counts all that the log had as well as all that came since. `TestASuccessorLearnsOfSkippedNumbersToo` failed before.

**Test.** `TestAPausedStreamThatOnceSkippedNumbersLosesLittleInACrash` has lost its mark, and now also replays all that was sent. It was not tried on real processes.
