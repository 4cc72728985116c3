# 4664. A small room's events counted in full for each reader

**Found by** a model that tested the fix of [bug 4100](4100-small-events-took-gigabytes.md), which had caused it. It was never released.

**Showed as** 18 slow readers who were cut off below their 4 MiB, in two rooms of 30, at a gateway of 63 MiB.

**Cause.** An event for fewer than 32 people is on no shared page, so each socket counted all of it against the gateway's budget. There was still only one copy.

**Fix.** Each reader counts her part of it.

**Cost.** If only one of them lags, the budget counts too little. Her own 4 MiB still holds.

**Test.** `socket.TestASmallRoomsEventsCountOnceAgainstTheBudget` failed without the division.
