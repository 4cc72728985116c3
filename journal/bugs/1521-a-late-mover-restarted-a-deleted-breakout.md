# 1521. A late mover started a deleted breakout again

**Found by** a model that tried to break the fix of [bug 1411](1411-an-empty-class-ended-on-their-way-back.md), which caused it.

**Showed as** somebody alone in a breakout that the app had deleted.

**Cause.** A pass was no longer refused after an end for emptiness, and the deletion of an idle room did not count as an end.

**Fix.** Both count, the first from the room's last visit. It costs nothing.

**Test.** `TestALateTransferTokenStartsNoBreakoutThatHasRunOutOrBeenDeleted`.
