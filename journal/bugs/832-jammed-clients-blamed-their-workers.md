# 832. Clients on a jammed network blamed their workers

**Found by** the second run of [the whole fleet](../fleet.md#the-whole-fleet-with-standbys). About six of the clients' machines lost half of their time, and their network queued for seconds. An office whose uplink fills looks the same.

**Showed as** 3,016 rooms that were moved as `unreachable`, most of them two or three times. About 40 workers were emptied as `impaired` within 10 s, and half of those were on quiet machines.
One restarted worker, which clients did not reach in time, reported itself unreachable. That paused every drain of the upgrade for a minute, and the run was cut off before its report.

**Causes.** A client reported its worker lost after 600 ms without an answer, though its gateway's pongs were just as late. And a worker was impaired if half of its measured people suffered, in any two rooms, which one large room and one small one satisfy.

**Fix.** Both clients wait for their worker as much longer as their pongs are late. A worker is impaired only if half of its rooms with feedback suffer too.

We delayed all that one machine with 2,200 clients sent, for 12 s, beside three others and six workers. The builds ran in turns.

| Added delay | Rooms moved as `unreachable`, before | After | Longest gap in s, before | After |
| --- | --- | --- | --- | --- |
| 900 ms | 21 | 0 | 13.0 | 13.0 |
| 2 s | 126 | 0 | 14.2 | 15.1 |
| 900 ms, and 20% lost | 23 | 0 | 17.2 | 14.6 |

So the moves had helped nobody. No worker was found impaired in these runs, so they do not measure the second change. The third run of the whole fleet moved 139 rooms as `unreachable`.

**A wrong guess.** We expected fewer packets too, and also made spare ICE checks rarer on a slow path. The machine still went from 8,000 packets a second to between 23,000 and 38,000, so that change was left out.
The rise comes with thousands of TCP retransmissions, and with the redials of [bug 82](082-redials-in-a-jam.md).

**Tests.** `TestAWorkerIsNotBlamedWhileTheGatewayIsAsLate` failed before. `reach.test.ts` has the SDK's rule, which no real browser has met. `TestAWorkerIsImpairedOnlyIfMostOfSeveralRoomsSuffer` has a new case.
