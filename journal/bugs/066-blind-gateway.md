# 66. One gateway of two that reached no worker stopped every drain

**Found by** a model that tested overload.

**Showed as** a drain that waited without a word, and a ready gateway that could serve nobody.

**Cause.** A worker that half of the gateways have lost gets no planned move. With two gateways, one was half, and it had lost them all.

**Fix.** A gateway that has lost every worker which the store hears has no say, unless all gateways have. It learns that from its [standing](../standing.md), and is not ready.

**Test.** `TestAGatewayThatReachesNoWorkerStopsNoDrain`.

**Cost.** None seen.
