# 1482. Nobody could turn back from a move into a new era

**Found by** a model that read the code of moves. The simulation then showed it, and we did not play it on real servers.

**Showed as** `REJOIN` for somebody who was turning back, or being shown or hidden, when the store began a new era. Every further try would get the same.

**Cause.** A join that names a meeting from before the era is told to join afresh. But the gateway takes that name from her pass, so her client cannot drop it.

**Fix.** A pass that leads back also holds for the meeting that continues hers.

**Test.** `TestSomebodyCanTurnBackIntoANewEra` fails without it.

**Cost.** None.
