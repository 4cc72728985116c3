# 1101: A worker that no gateway reached stayed ready

**Found by** a model that tested deployments.

**Seen.** With its `--listen` port behind a firewall, a worker showed as `failed`, and its `/readyz` answered 200.

**Cause.** The leader told a worker that it was unlinked only while gateways said so. They stop dialling a worker once it has failed, and so stop saying it. Each later trial also began with 1.5 s of readiness.

**Fix.** The verdict stands in for the gateways' word while it lasts, and until they have had time to dial again.

**Test.** `TestAWorkerThatNoGatewayReachesIsToldSoWhileItIsFailed`.

**Cost.** A mended worker is ready only 1.5 s after its back-off, which is a minute at most.

**Not checked.** The list also names a worker that stayed ready with its media port closed. It is now unready while it has that verdict, but we did not play that case.
