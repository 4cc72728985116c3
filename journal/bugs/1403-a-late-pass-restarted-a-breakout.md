# 1403. A late pass started an ended breakout again

**Found by** a model that tested moves between rooms.

**Showed as** somebody who had been offline for 40 s, and came back alone in a temporary breakout that the app had ended.

**Cause.** Only the log knew of the end, and it went after 30 s. A pass can be shown for 20 minutes.

**Fix.** A log stays until 20 minutes after the last join by a pass.

**Test.** `TestALatePassDoesNotStartAnEndedBreakoutAgain` fails without it.

**Cost.** A short breakout's log stays in the store for that long.

**Left.** An unsaved room that nobody has entered by a move knows of no pass, since a move is decided in the other room alone. If it is ended, the first to come over 30 s later starts it again. `TestTheOnlyPassDoesNotStartAnEndedBreakoutAgain` is marked as expected to fail.
