# 2247. A listener was silent for 2.2 s when her worker and relay failed together

**Found by** a model that played pairs of faults.

**Cause.** News of the new owner cancelled the Go client's doubt of its path. Its check was answered, but only SRTP or SRTCP moves a client to another relay, and a listener had none to send.

**Fix.** After a crash, a relayed client doubts its path, so a report follows each answer.

Browsers had the same fault, which at first hid behind a quicker path. A listener on TCP was mostly back after 1 s, but in some runs only after 1.7 to 2.7 s.
Each `Attached` gave the path 2.2 s to change, though a relayed one stays through a crash. The SDK now doubts it at once instead. "a relayed listener whose relay crashes with her worker" failed before.
If no relay has heard her lately, the successor now [searches for one](1138-a-player-went-dark-with-its-relay.md#a-lost-machine).

**Tests.** `client.TestAListenerShowsWhereSheIsWhenHerRelayedRoomHasANewOwner` and `scenarios/worker-and-relay.yaml`.
