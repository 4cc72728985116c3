# 1526. A reload in a breakout lifted a mute that the class had made

**Found by** a model that tried to break the first fix of [bug 1520](1520-two-faults-in-the-fixes-of-moves.md).

**Showed as** somebody who came back unmuted, though the class had muted her while she was away.

**Cause.** Her arrival marked the class's changes as ended by her newer token, even though that token had the same grants. Dating the mark earlier was not enough.

**Fix.** The mark is deleted, at no cost.

**Test.** `TestAReloadInABreakoutLiftsNoMuteThatTheClassMadeMeanwhile`.
