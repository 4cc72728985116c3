# 1351. Somebody who had been let back could not return from a breakout

**Found by** a model that tried to break the fixes of moves and of LiveKit's clients.

**Showed as** "you were removed" at a move back to a class that had ended meanwhile, though she had rejoined it with a new token.

**Cause.** The fix of [1231](1231-a-breakout-s-token-lifted-a-removal.md) looked for her return in the meeting's records, which end before a removal does.

**Fix.** The removal itself notes that she has come back.

**Test.** `TestSomebodyWhoWasLetBackCanBeMovedIntoTheNextMeeting` fails without it.

**Cost.** None.
