# 528. A drain or undo of several workers stopped at the first that was down

**Found by** a model that followed the operator's manual.

**Showed as** `workers drain w1 w2 --undo` leaving w2 drained, and not saying so, while w1 was down.

**Cause.** [421](421-cordon-stops-at-a-dead-name.md) had mended the loop over the names only for a cordon.

**Fix.** Each form goes on past a name that nobody has, and exits 1 at the end.

**Test.** `TestACordonOutlastsRestartsUntilItIsUndone` failed before.

**Cost.** None.
