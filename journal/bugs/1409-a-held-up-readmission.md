# 1409. A readmission that was held up lifted a later removal

**Found by** a model that tested the admin API with packet loss at one gateway.

**Showed as** the end of a removal that had been made 2 s after the readmission was asked for.

**Cause.** Removals have no position in the log, and their time was compared only with that of a repeated call.

**Fix.** A first try is dated too, as for [bug 1408](1408-a-first-try-was-dated-late.md), which has the cost and the bug that this caused.

**Test.** `TestAReadmissionThatWasHeldUpLiftsNoLaterRemoval`.
