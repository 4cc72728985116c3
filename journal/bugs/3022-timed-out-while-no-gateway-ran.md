# 3022. LiveKit's clients were timed out while no gateway ran

**Found by** the audit's play `lose-gateways`, in three of six runs. Every gateway was dead for 6.7 s, and media flowed on. Ten seconds after the loss, the others saw a client of LiveKit's protocol leave.

**Cause.** Such a client's DTLS ends in a gateway, so her owner removes her after 10 s without one. She backs off while she finds none, and her fifth try can come after that, though a gateway has been back for seconds.

**Fix.** That time does not count while the store says that no gateway runs, as no timeout counts in a store outage. A longer timeout would only have moved the limit, and would keep a client that is really gone in the roster for longer.
`TestAGatewayDTLSSessionWaitsWhileThereIsNoGateway` holds it, and has a mutant.

**Not covered.** Gateways that run, but that no client reaches, still cost such a call after 10 s.
