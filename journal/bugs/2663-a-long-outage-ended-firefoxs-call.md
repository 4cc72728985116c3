# 2663: a long outage ended Firefox's call

**Found by** a store outage of eight minutes under real clients, on the day that gateways began to [acknowledge only what has committed](../acknowledging-commits.md).

**Showed as** a rejoin of Firefox 140 after 363 s, which the outage refused. The Go and Node SDKs went on.

**Cause.** Her SCTP gives up at the eleventh timeout in a row, and a SACK that acknowledges nothing new evidently does not start that count again. Timeouts of 1, 2, 4, 8, 16, 32 and five times 60 s make 363.

**Fix.** A chunk that has waited for two minutes is acknowledged anyway. If her gateway crashes before that outage ends, those packets are lost, and she must join again once she sends another. Firefox then came through the same outage, and caught up in 1.1 s. The test is `TestALongOutageDoesNotUseUpTheClientsTimeout`.

**That fix lost packets,** which a model found by reading the promises: P7 says that nothing is accepted and then lost. It also applied to the three SDKs that did not need it.

**The second fix.** Her count of timeouts starts again at any new acknowledgement, so one chunk in four minutes is enough. That chunk goes into her token, and is acknowledged once her socket has answered a ping behind the token. A successor takes it from there.
We did not give the copy to the room's owner, which an outage may take with it. `TestALongOutageAcknowledgesOnlyWhatACrashCannotLose` and `TestALongOutageAcknowledgesNothingUnsafe` replace the test above, which asked for the very acknowledgement that lost packets.

**Cost.** In such an outage her token grows by up to 6 KB, which holds three full chunks or about a hundred small ones. After that nothing is acknowledged, so Firefox 140 ends her call after 16 minutes at the soonest.
