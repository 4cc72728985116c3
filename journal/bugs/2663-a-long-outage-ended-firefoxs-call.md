# 2663: a long outage ended Firefox's call

**Found by** a store outage of eight minutes under real clients, on the day that gateways began to [acknowledge only what has committed](../acknowledging-commits.md).

**Showed as** a rejoin of Firefox 140 after 363 s, which the outage refused. The Go and Node SDKs went on.

**Cause.** Her SCTP gives up at the eleventh timeout in a row, and a SACK that acknowledges nothing new evidently does not start that count again. Timeouts of 1, 2, 4, 8, 16, 32 and five times 60 s make 363.

**Fix.** A chunk that has waited for two minutes is acknowledged anyway. If her gateway crashes before that outage ends, those packets are lost, and she must join again once she sends another. Firefox then came through the same outage, and caught up in 1.1 s. The test is `TestALongOutageDoesNotUseUpTheClientsTimeout`.
