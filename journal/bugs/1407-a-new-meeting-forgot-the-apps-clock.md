# 1407. A new meeting forgot that the app's clock is ahead

**Found by** a model that tested removals.

**Showed as** a join with a token from 3 s before its holder's removal. The app's clock was 20 s fast, and the meeting had yet to see a token.

**Cause.** Each meeting began again with no knowledge of that clock, so that a corrected one would stop counting.

**Fix.** From room version 5, a log keeps what it has learned.

**Test.** `TestTheNextMeetingKnowsThatTheAppsClockIsAhead` fails without it.

**Cost.** Once such a clock has been corrected, a fresh token can still be barred for up to 31 s after a removal, until the room's log has gone.
