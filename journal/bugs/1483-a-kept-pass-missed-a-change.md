# 1483. Two changes of an absent person's grants missed what they implied

**Found by** a model that read the code of moves and seats. The simulation then showed both.

**Showed as** somebody who was moved while offline, then muted with the answer 200, and could talk in the breakout. And an admitted hidden guest who was shown before she had joined took a seat in a full room.

**Cause.** The fix of [1042](1042-stepping-out-escaped-decisions.md) changed only her record. A kept pass has its own copy of that, and an admitted guest's seat is never checked again.

**Fix.** The change also goes into the pass, and showing such a guest needs a free seat.

**Tests.** `TestAChangeOfGrantsReachesATransferTokenThatIsStillKept` and `TestAnAdmittedHiddenGuestIsShownOnlyIfThereIsASeat` fail without it.

**Cost.** None. A pass that she already holds cannot change, so the change then waits for her return.
