# 2750. A zone that is lost during a drain

**Found by** the first runs of one whole cell, whose last fault silences a zone during an upgrade.

**Showed as** a gap p99 of 2.6 to 3.4 s for the people of that zone's workers. A run with 4,200 people and cores to spare had 1.7 s, and 3.5 s at most.

**Cause.** A drain first makes its destination the room's standby, and prefers a worker that has just started, in whatever zone. So for a second or two the owner and the standby can share a zone.
Such a room went to a third worker, which no client had a pair with. Somebody who plays nothing, and believes that she has a standby, asks her gateway only after 2.4 s and waits 1.2 s more. A third of the gateways were silent too.

**Fix.** The standby that was replaced keeps its pairs for 10 s, and clients still follow it. It now gets the room if the present one cannot. The small run then had a p99 of 711 ms, and 728 at most.
Keeping drains out of the owner's zone would move a room twice whenever an upgrade goes zone by zone.

**Left.** A room has no standby for about a second after it has moved to its standby. If its new owner's zone is lost just then, a third of its people wait about 1.5 s. A new leader does not know former standbys.

**Test.** `TestARoomThatLosesItsOwnerAndItsDestinationGoesToItsFormerStandby` failed before.
