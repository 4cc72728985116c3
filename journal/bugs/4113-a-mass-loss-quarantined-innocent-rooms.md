# 4113. The loss of many workers quarantined innocent rooms

**Found by** a model that tested cells. It killed a cell's 30 workers within 300 ms, and 5 to 11 rooms were quarantined, with an alert for each.

**Cause.** Links close a few milliseconds apart, so rooms are claimed for workers that are about to die. Some room is then the only one at three deaths in a row. Nothing asked whether it could explain the other deaths.

**Fix.** A room kills only its owners. So it is quarantined only if no more workers have died in the last 3 s than it has met. The first three deaths of a mass loss look just like one room's doing, so the verdict waits for 200 ms of the room's back-off.
A room that has met three quick deaths among more still backs off. That protects the fleet from several guilty rooms, whose deaths soon spread out until each explains its own.

| Option | Verdict |
| --- | --- |
| Count no death under the guard | Closed links never raise it, and a guilty room in a small fleet would |
| Count no death of a worker that was last heard before the claim | A room that kills as it loads looks the same |
| Wipe all records when a fifth of the fleet has died | Two guilty rooms could then take the rest |

**Cost.** A guilty room's alert comes up to 200 ms later. Two guilty rooms killed 22 workers in a minute, before and after, and five killed 55 before and 52 after. In a mass loss an innocent room can still wait 200 ms or more for an owner.

**Tests.** `placement.TestTheLossOfManyWorkersAtOnceQuarantinesNoRoom` had 4 to 19 in each of its cases. `TestSeveralRoomsThatKillTheirOwnersAreAllQuarantined` guards the other side.
