# 1353. A change in the class revived a promotion that a newer token had ended

**Found by** a model that tried to break the fixes of moves and of LiveKit's clients.

**Showed as** a listener who was a moderator again on her return from a breakout.

**Cause.** The merge of [1223](1223-one-room-s-grants-replaced-another-s.md) heeded a newer token only if the room with the later change had seen it.

**Fix.** It starts from the room that has seen the newest token.

**Test.** `TestANewerTokenEndsWhatTheOtherRoomHadGiven` fails without it.

**Cost.** None.
