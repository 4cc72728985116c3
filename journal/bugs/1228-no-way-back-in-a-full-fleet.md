# 1228. In a full fleet, a move left people in no room

**Found by** a model that tested moves between rooms.

**Showed as** six people with no call 45 s after a move or a promotion, while the fleet refused joins.

**Cause.** The way back to their own meeting was a join like a newcomer's, and was refused too.

**Fix.** A join with a pass for the room that issued it passes a full fleet.

**Test.** `TestSomebodyWhoWasMovedCanTurnBackInAFullFleet` fails without it.

**Cost.** A full worker takes back the load that it had a few seconds before.

**What else was considered.** Letting in every join with a pass adds nobody to the fleet, but could put a whole class on its busiest worker.
