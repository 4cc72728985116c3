# 1401. Late passes were locked out of the meeting that their move had started

**Found by** a model that tested moves between rooms.

**Showed as** four of five calls that ended. They had been moved to a saved, locked room whose shard was then down for 35 s.

**Cause.** The fix of [1230](1230-a-pass-opened-the-next-meeting.md) took any meeting that began over 30 s after a move for a later one. We had noted that as a cost, and assumed that people could turn back. They cannot if their breakout has ended.

**Fix.** That guess is now made only if the room's timeline does not reach back to the move. A saved room's does, and shows whether a meeting has ended since.

**Test.** `TestLateTransferTokensOpenTheFirstMeetingAfterTheirMove` fails without it.

**Cost.** None.

**What failed.** A new log's timeline begins with an end that has no date, which our first version took for one from before the move. The test of 1230 caught that.
