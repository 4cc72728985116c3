# 500. Firefox runs out of connections when dials go unanswered

**Found by** a model that tested the clients.

**Showed as** Firefox returning 26 s after an outage of 45 s in which packets were dropped. Behind a proxy that left handshakes unanswered for 8 s, and never closed them, it was not back 100 s later.

**Cause.** Firefox keeps the TCP connection of a WebSocket that is closed before it opens, and allows six to a server. The SDK's redials use them up in 5 to 7 s.
Every later dial waits until one of them ends: at the kernel's next SYN, or when the proxy closes it.

**Fix.** After five unanswered dials to a gateway, the SDK in Firefox keeps the sixth back, and asks by `fetch` every 1.5 s, without credentials. Any answer or refusal releases the dial.
In one run of each, Firefox was back 0.2 s after the outage of 45 s, and 0.7 and 1.1 s after hangs of 8 and 20 s.

**Cost.** An outage that ends between the fifth dial and the sixth, after about 3 to 5 s, lasts one HTTP request longer: 2.6 s instead of 2.5 s in virtual time, with requests of 100 ms.
Keeping a dial back for anything else has such a cost too. Keeping it for the return of media was not tried, since a participant has timed out after so long an outage.

**Test.** "is back as soon with its six connections to a server", in `session.test.ts`, failed before.

**Left.** A policy that allows only `wss:` refuses the request, and so is as slow as before. Connections that a proxy keeps from an earlier outage are not counted.
