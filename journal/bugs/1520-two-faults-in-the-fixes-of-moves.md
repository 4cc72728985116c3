# 1520, 1521, 1526. Two faults in the fixes of moves

**Found by** a model that tried to break those fixes.

| Showed as | Cause | Fix |
| --- | --- | --- |
| A move lifted a demotion and a mute, after a reload with the same grants | The fix of [1400](1400-a-room-that-had-not-seen-her-token.md) marked the room's stale changes as ended by her token. That mark's date then ended her pass's changes too | We first dated the mark earlier. It then still ended a mute that the room had made in her absence (1526). So the mark has gone, since the rule of [1404](1404-a-breakouts-copy-of-a-promotion.md) covers 1400 too |
| A late mover started a breakout again that had run out, or had been deleted | The fix of [1411](1411-an-empty-class-ended-on-their-way-back.md) ignored every end for emptiness, and an idle room's deletion is no end | Such an end counts from the last visit, and a deletion counts too |

**Tests.** `TestATokenThatEndsOneRoomsChangesLeavesTheOthersAlone`, `TestAReloadInABreakoutLiftsNoMuteThatTheClassMadeMeanwhile` and `TestALateTransferTokenStartsNoBreakoutThatHasRunOutOrBeenDeleted` fail without them.

**Cost.** None.
