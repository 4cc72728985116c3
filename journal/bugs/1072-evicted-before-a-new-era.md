# 1072. A new era ended calls that the gateway itself had disconnected

**Found by** a model that tested the operator's tools.

**How it showed.** Two store nodes and half of the workers were lost together. After `lantern recover`, the lost workers' clients ended unless their app had a fresh token, though nothing had happened to their networks.

**Cause.** A gateway that hears only half of the workers cannot rule out that it is the one cut off. For 3 s it closed the connections of those whom no worker served, so that they would try another gateway.
A new era trusts only a client whose connection has held.

**Fix.** While the store may be down for everybody, a client that has been attached is advised to try another gateway, and keeps its connection until one serves it.
It is still sent away if some worker has the store, or if the gateway hears no worker and no store node.
A proof of attachment for evicted clients was the other option. It needs a change in every client, and would not cover the time between two connections.

**Test.** `gateway.TestAGatewayKeepsItsCallersWhenTheStoreAndHalfTheWorkersAreLost` failed without the fix.

**Cost.** On the small side of a partition, those clients now move at the pace of the advice, as the others there always did. LiveKit's clients cannot follow advice, so they stay unless the gateway hears nobody.
