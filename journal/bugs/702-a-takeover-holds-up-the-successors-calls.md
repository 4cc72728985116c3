# 702. A takeover held up the calls that its successor already had

**Found by** a tenth of the fleet on separate machines, when a zone was lost ([fleet.md](../fleet.md#a-tenth-three-times)).

**Showed as** gaps of 200 to 700 ms for about 200 people on healthy workers, each of which had one loop and took over some 1,500 people. Some of their sockets overflowed.

**Cause.** We first blamed the machines' tunnels. But two workers on loopback showed the same, and a log of long passes gave the reason. A turn sends only its share of *video*.
A new room's first turn also nominates and probes all of its people, about six packets each, and a round gave every waiting room its turn before the port was read again.
For 2,400 people the first round took 105 ms, and the next 64, and the worker's own rooms stood at the back of both.

**Fix.** Partitions that a crash has just brought wait in a second line. A round serves the settled ones first, and then the others for 10 ms, or for as long as the settled ones took.
A reading of the port also ends after 10 ms. A standby answers checks as it reads them, and 2,048 of those took 140 ms on a starved machine.

| Bystanders' gap p99, in ms | Before | With the second line |
| --- | --- | --- |
| Two workers and 4,500 people on four shared cores, in turns. Five of the six runs were void | 203, 327, 288 | 393, 136, 135 |
| The tenth, at the loss of a zone, one run each. The second had a fourth core for each worker | 664 | 206 |

What the bound on a reading gains by itself was not measured.

**Tests.** In `TestTheFirstFlightsOfManyRoomsHoldUpNoBystander` a frame waited 151 ms before the fix, and now under 25. `TestDearInputDoesNotKeepALoopFromItsRooms` has the reading.

**Left.** One partition's turn is not cut short, so on one loop a room of 1,500 still takes about 45 ms at once.
