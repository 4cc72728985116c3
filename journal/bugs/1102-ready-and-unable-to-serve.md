# 1102. Servers that could not serve were ready

**Found by** a model that tested deployment.

**Showed as.** With expired certificates every `/readyz` said 200, though no server could make a new link. So does that of a gateway with a mistyped `--store`, **which is still open**.

**Cause.** Readiness looked only at the links that were open.

**Fix.** On `--ops`, store nodes, workers and gateways now check their certificate first, and are ready again once it has been replaced.
For the mistyped address we found nothing beyond what [bug 89](089-ready-when-drained.md) rejects. We thought of staying unready and leaving resumes to the balancer's fallback, but a Kubernetes Service has none, and of an init container that needs the store, but that keeps a new pod from starting in an outage.

**Test.** `TestAServerIsNotReadyWhileItsCertificateHasExpired`. `TestAGatewayWithAMistypedStoreIsNeverReady` is still expected to fail.

**Cost.** A cluster's certificates expire together. Behind a Service, its gateways then get no new connections, where they used to serve for as long as their old links held.

## Why the mistyped address cannot be told

Compare a gateway whose `--store` has a wrong port with one that starts while every store process is down. Both have every connection refused, and know no other address.
Their credentials have none, no server dials a gateway, and a joiner brings only a token. So their inputs are equal until a resume names a worker, and so must their answers be.
The second has to be ready, or behind a Kubernetes Service no resume reaches it (P7). A name that does not resolve is no better sign, since a stopped container's does not either.

What can be mended is the rollout. It could stop the second old gateway before the first had sent its clients away, which takes 10 s. `minReadySeconds` is now 30, so that the resumes have turned the new gateways unready by then.
That adds 30 s for each gateway to a rollout, and was not run on Kubernetes.

**A second model checked this argument,** and found that it holds for a gateway's own inputs. It thought of one more input: a gateway could ask another gateway, through the balancer, whether that one has the store.
That needs a second address among its settings, which can be left out or mistyped too, so we did not build it.
