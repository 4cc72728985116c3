# 1603. A saved room's lock turned a mover away

**Found by** a model that tested moves between rooms.

**Showed as** `the room is locked` for somebody who had been offline for 40 s. The room's first meeting had ended empty meanwhile, and its host had begun the next.

**Cause.** A pass opens a later meeting only if the room's timeline reaches back to the move. We guessed that reach from the last end, which was after the move.

**Fix.** The timeline says when it began.

**Test.** `TestATransferTokenOpensASavedRoomThatNobodyHadComeTo` fails without it.

**Cost.** 10 bytes for each room.
