# 1230. A pass opened the next meeting

**Found by** a model that tested moves between rooms.

**Showed as** a visitor who had been offline when she was moved to an office, and walked into its next, locked meeting.

**Cause.** A pass named a room, and no meeting of it.

**Fix.** A room that knows of an end since the move refuses the pass, so she turns back. A log may go 30 s after its end, so in a meeting that began later than that after the move, a pass passes no lock or waiting room.

**Test.** `TestATransferTokenDoesNotOpenTheNextMeeting` fails without it, with and without the old log.

**Cost.** If nobody reaches a saved, locked breakout for 30 s, only the first to arrive passes its lock, and the others turn back. A pass can still enter a later meeting that is open, once the earlier one's log has gone.
