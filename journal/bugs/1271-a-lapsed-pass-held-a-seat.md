# 1271. A lapsed pass held a seat in a quiet room

**Found by** a model that tried to break the fixes of who gets into a room.

**Showed as** a room that stayed full for over five minutes, after a viewer who had been shown never came.

**Cause.** Since [1222](1222-viewers-shared-one-seat.md) her pass holds a seat, and a pass lapsed only at the next entry that had a time.

**Fix.** That of [1232](1232-an-outage-lost-a-move.md): the owner logs the lapse.

**Test.** `TestAShownViewersSeatIsFreedInAQuietRoom` fails if it does not.

**Cost.** None.
