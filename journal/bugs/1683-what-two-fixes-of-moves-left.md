# 1683. What the fixes of bugs 1600 and 1602 left

**Found by** a model that tried to break those fixes.

| Showed as | Cause | State |
| --- | --- | --- |
| A breakout's token lifted a mute that both rooms had made | As in [1682](1682-a-pass-dropped-a-mute.md) | Fixed with that |
| A mute that a breakout had lifted held again in the class, after a reload there with other grants | That token ends the breakout's change, so the pass no longer has it | Kept. It is new with the fix of 1600, and follows the rule that what a room took holds again |
| A laptop followed an old move after her phone had been there, hidden | The list of the last stays has none that was hidden | Open, and not tried. `TestADeviceThatMissedAMoveGivesWayToAHiddenStayThatHasEnded` is marked as expected to fail |
