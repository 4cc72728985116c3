# 741. A healthy worker was failed after a brief restart of the store

**Found by** CI, once, in `TestAnyDamageToOneNodeLosesNothing`.

**Showed as** a verdict against one of two workers, 110 ms after all three nodes had come back from an outage of 386 ms. The worker was heard again 6 ms later.

**Cause.** The worker had dialled the new nodes, and was then silent for 300 ms. The logs do not show why. Both workers ran in the test's process, which had probably stalled. Such a shared silence normally begins the guard.
But a worker that has yet to dial a new node does not count as silent for 700 ms, and an outage began the guard only if it had lasted a second.

**Fix.** The guard now follows every comparison of logs, however short the outage was.

**Test.** `TestAShardThatRestartsWholeTakesOverWithinThreeSeconds` has a case with no pause before the restart, which failed before.

**Cost.** For 3 s after such a restart, a dead worker is failed only once gateways have lost it too, as after any longer outage.
