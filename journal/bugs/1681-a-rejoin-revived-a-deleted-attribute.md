# 1681. A rejoin by a pass revived a deleted attribute

**Found by** a model that tried to break the fix of [bug 1607](1607-three-wrong-answers-around-moves.md), before that had landed.

**Showed as** a hand that the app had lowered in a breakout, and that was up again after a rejoin.

**Cause.** That fix let her own attribute outlast any deletion, even one from after her pass was made.

**Fix.** It outlasts only a deletion from before the move.

**Test.** `TestATransferTokenBringsBackNoAttributeThatWasDeletedAfterItsMove` fails without it.

**Cost.** None.
