# 4630. Rooms moved for balance to machines that were in trouble

**Found by** a model that played two scenarios on separate machines whose hosts withheld much time.

| Showed as | Cause | Fix |
| --- | --- | --- |
| A worker that was added on a machine with 55% of its time stolen got 18 rooms within 4 s. The 96 people of one had gaps of up to 375 ms | Its average of the stolen time begins at 0, and takes over 6 s to reach the limit. The worker beside it had long passed that | The word of any worker on a machine counts for all of them |
| About 14,000 people moved to a zone from 2 s after it woke, and some had gaps of over a second | Only its loss counted as a disturbance | So does its return. The clients' machines stalled at that time too, so we cannot say how much this gains |

**Cost.** A zone that wakes gets rooms for balance after 5 s and not 3. A new worker that is alone on a starved machine still gets rooms in its first seconds.

**Tests.** `placement.TestAWorkerThatStartsOnAStarvedMachineGetsNoRooms` and `TestAZoneThatWakesIsRefilledOnlyOnceItHasSettled`.
