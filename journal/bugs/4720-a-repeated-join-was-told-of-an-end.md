# 4720. A repeated join was told that its meeting had ended

**Found by** seed 638 of `TestRandomSchedulesOfEras`, among 1,000.

**Showed as** `ended` for a meeting that went on. Her join had committed, and only her gateway had the answer. A new era then lost it, the gateway had the session recovered, and she repeated the join.

**Cause.** A recovery turns late copies of the join away by putting its secret among those of meetings that have ended. We had not thought that a client could still be waiting for such a copy.

**Fix.** While its meeting goes on, the secret of a recovered session is told to join again. Nothing stored changes.

**Test.** `seeded.TestARepeatOfARecoveredSessionsJoinIsNotToldThatTheMeetingHasEnded`.

**Cost.** A join in a meeting that has outlived an era searches its recovered sessions.
