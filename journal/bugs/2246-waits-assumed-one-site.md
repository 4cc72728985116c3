# 2246. Waits assumed that servers were at one site

**Found by** a model that put servers in network namespaces, with delays between them.

**How it showed.** From a round trip of 40 ms on, the loss of a zone failed healthy workers and refused changes. Drains timed out at 70 ms, and a store never became ready at 240 ms.

**Cause.** Five waits were constants.

**Fix.** They [follow the measured round trip](../regions.md).

**Tests.** `internal/store/distance_test.go`, `internal/health/suspicion_test.go`, `handoff.TestPrecopiesToAFarSuccessorKeepInStepWithTCP` and `scenarios/regions.yaml`.
