# 1051. A breakout lost the meeting's lock

**Found by** a model that tested who gets into a room.

**Showed as** a stranger in a board meeting that its chair had locked, after everybody had been out for 35 s.

**Cause.** A meeting ended after 30 s with nobody in it, and its policy with it.

**Fix.** If a meeting has a lock or a waiting room, and the room's saved settings have neither, its timeouts default to an hour. That covers a temporary locked room whose first participant is late, too. A timeout that the app sets still holds.

**Test.** `TestAMeetingWhoseEndWouldOpenTheRoomWaitsLonger` and `TestATemporaryLockWaitsForItsFirstParticipant` fail without it.

**Cost.** Such a meeting's `room.ended` comes an hour after its last participant has left, unless somebody ends it. At first its recordings went on too: see [1320](1320-an-hour-of-an-empty-room.md). After the hour the lock is still lost.

**What else was considered.** Carrying only the lock into the next meeting would shut out the very people who come back from the breakout. Saving it for good would let one moderator change every later meeting.
