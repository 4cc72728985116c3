# 90. With Helm a store could not grow to five nodes

**Found by** a model that followed the manual against a real API server.

**Showed as** two new pods that were never ready after `--set store.replicas=5`, and a `roll-store.sh` that could then evict nothing.

**Cause.** One value set both `--peers` and the replicas, so the runbook's order could not be followed. The new pods waited for the old ones to learn their names, and the budget kept the old ones until the new were ready.

**Fix.** `store.peers` changes first, and `store.replicas` after the roll, in both directions. The chart refuses to add pods that the running nodes do not know, and says what to do.
`roll-store.sh` leaves the pods that are no longer peers. Having a leader admit a name that it does not list would have kept the one step, but it could not tell that node from one that is being taken out.

The changelog had the new manifests applied first, though the first version's pods refuse their settings and its store nodes must restart together. It now has the images changed first, in the runbook's order. That order was not run.

**Test.** `TestTheHelmChart/the_store_grows_in_two_steps`, which needs `helm`. With Helm 4.2 it fails if `--peers` follows the replicas again. The chart's refusal needs an API server, and has only the probe.
The probe `operator/helm_three_to_five` plays the one step, which the chart now refuses.
A copy of it with the documented steps went from three nodes to five and back, and then rolled a new tag.
A reviewing model's own copy did the same at b017cd2, and is wrong at 024a566. It found the test less strict: that did not go back to three, or ask that the first step outdates the pods. It now does both.
It still only renders the chart. `TestMoveANodeAndGrowToFive` and `TestShrinkToThree` resize running nodes, and no test has an API server.

**Cost.** Two upgrades of the release in place of one.
