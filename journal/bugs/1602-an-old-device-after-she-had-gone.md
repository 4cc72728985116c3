# 1602. A device that had missed a move entered after she had been there and gone

**Found by** a model that tested moves between rooms.

**Showed as** a laptop that woke, and joined a breakout with its microphone open. She had been there on her phone, and had moved on.

**Cause.** A pass was compared only with a stay that was still going on.

**Fix.** The list of the last stays to end keeps the date of [bug 1601](1601-an-old-device-with-the-same-token.md), also past the meeting's end.

**Test.** `TestADeviceThatMissedAMoveGivesWayToALaterOne` fails without it.

**Cost.** 9 bytes for each of those stays.

**Left.** That list has the last 1,024 stays. Hidden ones were left out until [1683](1683-what-two-fixes-of-moves-left.md).
