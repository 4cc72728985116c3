# 4623. Joins were refused as full in a fleet with space

**Found by** the whole fleet's run, which refused 227 joins. Its logs are gone, so a model read the code for ways to that, and reproduced two. We cannot say which of them that run met.

**Cause.** A worker at a load of 0.9 refuses joins once no room has left it for 2 s. Two rules kept its rooms from leaving.

- A worker that has shed a room takes none for 30 s. Every worker gives a room to one that is added or comes back, so for half a minute that one was the only destination.
- Planned moves pause for up to 10 s when a zone is lost, which is when a worker is likeliest to be full.

**Fix.** Neither rule holds for a worker with a load of 0.85. A room that has moved for balance still stays for 30 s, so rooms cannot go back and forth.

**Tests.** `placement.TestAFullWorkerShedsToThoseThatHaveJustShed` and `TestAFullWorkerShedsThoughAZoneHasJustBeenLost` had refusals at a fleet's load of 0.58 and 0.69.
