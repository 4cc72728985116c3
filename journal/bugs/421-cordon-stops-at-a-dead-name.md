# 421. A cordon of several workers stopped at the first that was down

**Found by** a model that tested the operator's tools. The fix of [89](089-ready-when-drained.md) had opened it.

**Showed as** `workers drain w3 w2 --cordon` leaving w2 with its rooms, and not saying so, while w3 was down.

**Cause.** The command returned its error from inside the loop over the names.

**Fix.** It cordons every name, waits for the live ones to drain, and then exits 1.

**Test.** `TestACordonOutlastsRestartsUntilItIsUndone` failed before. The finder's script is right.

**Cost.** None.
