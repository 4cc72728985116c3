# 89. `/readyz` and `drain --cordon` said what was not so

**Found by** a model that tested the operator's tools.

**Showed as** 200 from a drained worker, which a rollout then counted as capacity, and exit status 0 for a cordon of a mistyped name.

**Cause.** Only the store knew of an operator's drain. And a cordon is by name, so that it can precede its worker: any name was as good as another.

**Fix.** The store tells a worker its [standing](../standing.md). The command exits 1 if no live worker has the name, and says that the cordon holds all the same.

**Test.** `TestACordonOutlastsRestartsUntilItIsUndone`.

**Cost.** A script that waits for a drained worker to be ready must change. The changelog says so.

**No fix.** A gateway with a mistyped `--store` is ready after 5 s. It hears nothing from any node, exactly as one that starts while the store is down, and that one must take resumes (P7).
Nor can it wait, unready, for a resume to show it an outage: behind a Kubernetes Service none would come. `TestAGatewayWithAMistypedStoreIsNeverReady` is expected to fail.

It can tell the two apart once a resume leads it to a worker that has the store, and a rollout sends it resumes at once. It then turned unready, but forgot why 3 s after that client had left,
so the rollout went on. It now stays unready until a store node answers (`TestAGatewayThatAloneHasNeverHadTheStoreStaysUnready` failed before).

Two more ideas only move the harm. A file that notes which `--store` has once answered is missing on a new machine, which must still take resumes in an outage. And a stricter `/readyz` on `--ops`
would be the one that Kubernetes both rolls out and routes by.
