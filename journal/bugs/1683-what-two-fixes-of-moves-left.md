# 1683. What the fixes of bugs 1600 and 1602 left

**Found by** a model that tried to break those fixes.

| Showed as | Cause | State |
| --- | --- | --- |
| A breakout's token lifted a mute that both rooms had made | As in [1682](1682-a-pass-dropped-a-mute.md) | Fixed with that |
| A mute that a breakout had lifted held again in the class, after a reload there with other grants | That token ends the breakout's change, so the pass no longer has it | Fixed. The fix of 1600 had caused it, and we first kept it as erring on the safe side |
| A laptop followed an old move after her phone had been there, hidden | The list of the last stays has none that was hidden | Fixed |

**The mute.** A token that ends some changes now leaves the dates of their gifts. Those give nothing, and only outrank an earlier denial of another room.
Letting the token end every earlier denial would have brought 1600 back.

**The laptop.** The record of a hidden stay has its date. Putting such stays in the list would have let an audience push everybody else out of it.

**Tests.** `TestAMuteThatABreakoutLiftedStaysLiftedAfterAReloadThere` and `TestADeviceThatMissedAMoveGivesWayToAHiddenSessionThatHasEnded` fail without their fixes.

**Cost.** About 22 bytes for each such gift, and 10 for each hidden stay among the last 1,024 to end.
