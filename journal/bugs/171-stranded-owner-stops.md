# 171. A room fell silent if its drain began as most workers lost the store

**Found by** a model that tested the fix of [29](029-zombie-keeps-the-removed.md), which caused it, with a matrix of partitions.

**Showed as** 7.9 s of silence in a cut of 12 s, in 6 runs of 6. Two workers of three lost the store 50 ms after the third began to drain. 024a566 had gaps of under 60 ms.
A call also fell silent if its owner lost the store while gateways reached no other worker.

**Cause.** An owner was stopped by a timer, or by the mere start of its successor. Neither shows that anybody else can serve its people.

**Fix.** [An owner stops when somebody else serves the room.](../zombies.md#who-stops-whom) The timer is gone.

**Tests.** `TestAnOwnerGoesOnWhileItsSuccessorHasLostTheStore` and `TestAnOwnerGoesOnUntilAGatewayReachesItsSuccessor` failed before. The first now checks the sound, and not only that an owner exists.

**Wrong guesses.** Stopping at any later claim fails if the second successor is cut off too. Counting a log's last claims as they commit fails too, since the store copies old logs forward as plain records.

**Cost.** An owner whose drain has stalled sends the store a message or two a second.

**Later.** Such an owner can commit nothing, and gateways that had the store did not go back to it. So its slots could not roll, and its streams ended with their blocks: HD video after 35 s, and audio after 78 s.
A worker that has waited a second in vain to hear of an epoch now says so, and the gateway then falls back to the last owner, as in an outage. That one sends it on when the successor starts.
The gateway also tries again every 10 s, which costs its clients a second without a session. `TestSlotsChangeSSRCWhileADrainsSuccessorHasLostTheStore` failed before. It needs both workers upgraded, and was not run on real processes.
