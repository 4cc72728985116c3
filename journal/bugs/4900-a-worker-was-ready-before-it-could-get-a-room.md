# 4900. A worker was ready before it could be given a room

**Found by** `gateway.TestAWorkerThatIsShortOfMemoryRefusesHeavySenders`, once in CI. A new room got 503, "no media server can be reached", 26 ms after the only worker had restarted and answered 200 on `/readyz`.

**Cause.** The worker called itself ready as soon as a gateway had linked to it. The store learns of that link from the next heartbeat, up to 25 ms later, and until then gives it no room. Our first guess was that the gateway had yet to link, and that the test should wait longer.

**Fix.** Readiness follows the store's word alone. A worker's standing says `unlinked` until the store has a heartbeat that tells of a link. The worker's own condition is deleted, and workers of the last release gain the same.

**Test.** `placement.TestANewWorkerIsUnlinkedUntilItCanBeGivenARoom` failed before.

**Cost.** A worker is ready one heartbeat of its own and one of the store's later. Under a store of the last release, which an upgrade replaces first, a new worker can be ready before any gateway has linked to it.

**Beside it.** A model that tested this fix found that a worker which no gateway can reach was ready for 1.5 s after each change of leader, in the last release too. A leader with no rooms concluded in its first round that there were no gateways. It now gives them 400 ms, so the workers of a cluster with no gateway are ready that much later. `TestANewLeaderAwaitsItsGatewaysBeforeItExcusesALink` failed before.
