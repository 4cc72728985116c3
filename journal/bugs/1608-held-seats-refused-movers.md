# 1608. Held seats refused other movers

**Found by** a model that reviewed the first fix of [bug 1410](1410-turning-back-passes-the-cap.md), and then tried it. That fix had landed before we read the review.

**Showed as** full pairs that could not rotate, a mover who lost her call though a seat was free, and a seat that stayed held after its breakout had ended.

**Cause.** A seat was held against movers as well as newcomers, and a meeting's end forgot who had come.

**Fix.** A mover takes a held seat after at most a second, and the list of the last stays outlasts the meeting.

**Tests.** `TestTwoFullRoomsCanSwapPeople` and `TestASeatIsFreedThoughTheOtherMeetingHasEndedSince` fail without it.

**Cost.** A part of bug 1410 stays open.

**Later.** [Invitations](../invitations.md) replaced these held seats, and their tests.
