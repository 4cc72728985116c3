# 4660. A busy crowd's feeds never caught up

**Found by** a model that fixed [bug 4101](4101-a-busy-room-held-up-the-others.md), in a profile of the owner. Its first measurements had looked only at the other room, and had passed.

**Showed as** readers who were 85,000 to 151,000 entries behind after 20 s, in a room of 3,000 that sent about 8,000 small messages a second.

**Cause.** Each event crossed the link with 9 KB of session numbers, so a commit of 115 events filled the room's share, and its sessions went to a sweep. That asked each rider about each event, and so sent 1,750 events a second.

**Fix.** The gateway keeps four lists of recipients, which a delivery names. A sweep asks its riders once for a run of events (3a0ae30f). The median reader is now 3 to 35 entries behind. A review added that a gateway which lacks a list attaches its sessions again, since to pass over the delivery would leave a silent hole.

**Cost.** Four fields in `worker.proto`. Clients that cannot read all that their room sends are now cut off, where the slow sweep had spared them.

**Tests.** In `seeded`, `TestAnEventCrossesALinkWithoutItsCrowdsNumbers` failed without the lists, and `TestACrowdCatchesUpFasterThanItsRoomMaySend` with the old sweep. `TestEachOfACrowdHearsWhatHerGrantsAllowedAtTheTime` fails if an answer is remembered for too long.
