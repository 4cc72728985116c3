# 1221. A device that had missed a move ended her newer call

**Found by** a model that tested moves between rooms.

**Showed as** a call on a phone that was replaced, when a laptop woke 40 s after the move and followed it.

**Cause.** A join with a pass was dated by when its client had heard of the move.

**Fix.** The pass has the time of the move, and does not replace a stay that was asked for later with another token.

**Test.** `TestATransferTokenDoesNotReplaceASessionFromAfterItsMove` fails without it.

**Cost.** None.
