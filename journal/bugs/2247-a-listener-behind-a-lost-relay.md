# 2247. A listener was silent for 2.2 s when her worker and relay failed together

**Found by** a model that played pairs of faults.

**Cause.** News of the new owner cancelled the Go client's doubt of its path. Its check was answered, but only SRTP or SRTCP moves a client to another relay, and a listener had none to send.

**Fix.** After a crash, a relayed client doubts its path, so a report follows each answer. Browsers were not tried.

**Tests.** `client.TestAListenerShowsWhereSheIsWhenHerRelayedRoomHasANewOwner` and `scenarios/worker-and-relay.yaml`.
