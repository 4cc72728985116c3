# 171. A room falls silent if its drain begins as most workers lose the store

**Open.** The last fix of [29](029-zombie-keeps-the-removed.md) caused it.

**Found by** a model that tested that fix, with a matrix of partitions.

**Showed as** 7.9 s of silence in a cut of 12 s, in 6 runs of 6. Two workers of three lost the store 50 ms after the third began to drain. 024a566 had gaps of under 60 ms.

**Cause.** The room is claimed for a worker that never hears of it. Gateways still hear that one, so the guard against mass silence does not fail it. The old owner has the store, takes the drain for failed after 3 s, and stops.

**Why the fix of 29 stays.** Without it a removed person can be heard for as long as an index block lasts. That is worse than silence.

**Untried.** Stop only once somebody else is known to run the room: the successor has asked, a client has shown a proof, or the store has told of a later claim. The store would have to tell the owner before last.

**Also.** If an owner loses the store while gateways reach no other worker, its successor now evicts it, and nobody can be routed to the successor. 024a566 kept that call's media.

**Test.** `TestAnOwnerGoesOnWhileItsSuccessorHasLostTheStore`, marked as expected to fail.
