# 1680. A held seat refused an admission

**Found by** a model that tried to break the fix of [bug 1410](1410-turning-back-passes-the-cap.md).

**Showed as** a 413 for an app that moved somebody out of a full room, and at once admitted a guest or showed a viewer.

**Cause.** The mover's seat was held until news of her arrival had come, and only joins waited for that.

**Fix.** The seat is held only against people who come by themselves.

**Test.** `TestTheAppCanFillASeatThatItHasJustEmptied` fails without it.

**Cost.** If she then turns back, the cap is passed, as it was before.
