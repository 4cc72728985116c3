# 1222. Viewers who were shown together shared one seat

**Found by** a model that tested moves between rooms.

**Showed as** seven people in a room for two, after six viewers had been brought on stage at once.

**Cause.** Each call saw the same free seat, since nothing held it between the decision and the viewer's new join.

**Fix.** The pass of a viewer who is being shown counts in `SeatsHeld`. Only the holder of a visible pass skips the cap when she turns back.

**Test.** `TestAViewerWhoIsShownHoldsHerSeatUntilSheJoins` fails without it.

**Cost.** If her client never follows, the seat is held for the five minutes of her pass.

**What else was considered.** Holding a seat for everybody who was moved to another room would keep a class full for five minutes after it had emptied, since this room never learns that they have arrived. So somebody who is turned back can still exceed the cap, as the manual's promise of her seat implies.
