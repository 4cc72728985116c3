# 56. A rollout of workers that gateways could not reach did not halt

**Found by** a model that tested the operator's tools.

**Showed as** ready workers behind a closed port. After a change of store leader, every call was drained onto them and lost.

**Cause.** A worker was ready if the store heard it. Gateways reported links that they had *lost*, and a new leader acted before their reports had come.

**Fix.** A worker says in its heartbeat that no gateway has ever linked to it, and is then neither ready nor a destination. The store tells each server its [standing](../standing.md).
A new leader makes no planned move for 400 ms, which is the life of a gateway's report.

**Test.** `TestNoDrainGoesToAWorkerThatGatewaysCannotReach`, `TestAWorkerThatNoGatewayReachesIsNotReadyAndGetsNoDrain`.

**Cost.** Drains pause for 400 ms at each change of leader. Takeovers do not. A cluster with no gateway at all needs an exception, or its first workers would never be ready.
