# 1411. An empty class ended while its people were on their way back

**Found by** a model that tested moves between rooms.

**Showed as** calls that all ended with "the room has ended". They had been moved back 2 s before the class's 30 s ran out, were 5 s late, and their breakout was over.

**Cause.** Since [1230](1230-a-pass-opened-the-next-meeting.md), any end after a move made a room refuse its passes.

**Fix.** Only an end that somebody asked for does. After any other, a pass opens the door of a meeting that it starts, or that began within 30 s of the move.

**Test.** `TestAMeetingThatEndsEmptyTurnsNobodyBackWhoIsOnHerWay` fails without it.

**Cost.** One more date in the timeline.

**What else was considered.** Ignoring such ends altogether. A late visitor would then walk into an office's next, locked appointment.
