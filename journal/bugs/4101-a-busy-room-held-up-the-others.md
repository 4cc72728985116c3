# 4101. One busy room held up the other rooms at its gateway

**Found by** a model that tested the system at its limits.

**Showed as** changes that took over 10 s in a call of two, beside 1,500 people who each sent five small messages a second.

**Cause.** The poller's few goroutines waited for the large room's lock, which was held while events were handed out. Its sockets also stood in one line with everybody else's.

**Fix.** What finds a room's lock taken is left in the room's mail, and half of the poller's turns go round the rooms (c3643759, c4fa28ed). A room that has most of the backlog no longer makes the gateway refuse others' joins. In the finder's case the worst wait fell from 2,193 to 24 ms.

**Cost.** Some allocations for each request, and a look-up for each turn. [The decision](../one-copy-of-events.md) has the figures. The first form of the round caused [bug 4663](4663-small-rooms-starved-a-large-one.md).

**Tests.** `gateway.TestARoomThatHoldsItsLockHoldsUpNoOtherRoom` and `tick.TestASmallGroupDoesNotWaitForALargeOne` each failed with its half of the fix taken out.
