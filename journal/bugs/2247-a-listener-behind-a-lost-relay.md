# 2247. A listener was silent for 2.2 s when her worker and relay failed together

**Found by** a model that played pairs of faults.

**Cause.** News of the new owner cancelled the Go client's doubt of its path. Its check was answered, but only SRTP or SRTCP moves a client to another relay, and a listener had none to send.

**Fix.** After a crash, a relayed client doubts its path, so a report follows each answer.

Browsers needed no change. In `relay.test.ts` a listener on TCP was back after about 1 s in either engine, and once after 1.7 s in Firefox. One on UDP took 80 ms.
If no relay has heard her lately, the successor now [searches for one](1138-a-player-went-dark-with-its-relay.md#a-lost-machine).

**Tests.** `client.TestAListenerShowsWhereSheIsWhenHerRelayedRoomHasANewOwner` and `scenarios/worker-and-relay.yaml`.
