# 4626. Rooms moved for balance in the middle of other faults

**Found by** a model that played three scenarios on 39 machines.

| What went on | What moved | Longest gap |
| --- | --- | --- |
| A gateway had been killed 1.6 s before | Five rooms with 279 people | 494 ms |
| A zone had been killed 2.1 s before | A room of 600 | 945 ms |
| Commits took over 500 ms | Six rooms with 382 people | 6.4 s |

**Cause.** Planned moves paused only for a second after a takeover, and for longer only while a gateway was silent. A gateway whose link closed, a zone that died outright and a slow store held up nothing.

**Fix.** A move that can wait does, until the fleet is calm. Drains go on, and so does balance from a worker that is about to refuse joins.

**Tried.** Waiting 5 s after one worker's failure too. With a kill every few seconds, nothing was ever spread, and each kill then hit 3,540 people of 4,000.

**Cost.** An added worker fills up to 10 s later after such a fault, and not at all while commits stay slow.

**Tests.** `placement.TestNoRoomMovesForBalanceUntilTheFleetIsCalm` and `lead.TestALostGatewayOrASlowCommitDisturbsTheFleet`.
