# 1960: a meeting's end forgets a hidden stay

**Found by** a model that tried to break the fix of bug 1683.

**How it showed.** Her laptop was offline when she was moved to a breakout. Her phone joined that breakout hidden and alone, and was moved on, which ended its meeting.
The laptop then came back and started the breakout again, in 3 of 3 runs. After a visible stay it was refused, as it should be.

**The cause,** from reading. A hidden stay's date is in `Former.wanted_us`, which lasts for one meeting. Only the exits of visible stays outlive the end.

**Fix.** [Invitations](../invitations.md) outlive a meeting, and any other join of hers overtakes one. The test is `TestADeviceThatMissedAMoveGivesWayToAHiddenSessionOfAnEndedMeeting`.
