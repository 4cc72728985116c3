# 4663. Many small rooms starved a large one

**Found by** a model that tested the fix of [bug 4101](4101-a-busy-room-held-up-the-others.md), which had caused it. It was never released.

**Showed as** pongs of 7 to 15 s in a quiet room of 1,500, of whom 1,009 were evicted as silent, while many small rooms kept the gateway busy.

**Cause.** Each room had the same number of turns, whatever its size. The gateway also left that room's wait out of the grace for its timeouts. The wrong guess was that a large room is behind only by its own doing.

**Fix.** Turns go alternately to the oldest job and to the next room, and timeouts allow for the longest wait (c4fa28ed). The same case now has pongs of 178 ms at most, and no eviction.

**Cost.** Beside a busy room, a small one gets half as many turns as in a pure round.

**Test.** `tick.TestManySmallGroupsDoNotStarveALargeOne` failed with the round alone.
