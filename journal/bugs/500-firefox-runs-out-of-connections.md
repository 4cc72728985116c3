# 500. Firefox runs out of connections when dials go unanswered. Open

**Found by** a model that tested the clients.

**Showed as** Firefox returning 26 s after an outage of 45 s in which packets were dropped. Behind a proxy that left handshakes unanswered for 8 s, and never closed them, it was not back 100 s later.

**Cause.** Firefox keeps the TCP connection of a WebSocket that is closed before it opens, and allows six to a server. The SDK's redials use them up in 5 to 7 s.
Every later dial waits until one of them ends: at the kernel's next SYN, or when the proxy closes it.

**What was tried.** After five unanswered dials to a gateway, the SDK in Firefox kept the sixth back, and asked by `fetch` every 1.5 s, without credentials. Any answer or refusal released the dial.
In one run of each, Firefox was back 0.2 s after the outage of 45 s, and 0.7 and 1.1 s after hangs of 8 and 20 s.

**Why it was undone.** A model that did not write it put Firefox behind an HTTP/2 proxy to which the page already had a connection. Every request rode on that stalled connection, so no dial was made.
Firefox was back 8 to 9 s after an outage of 28 s, against 2.5 s without the change, and after 32 to 39 s against 1 s or less if old flows stayed dead. The author's runs had no TLS.
An outage of 3 to 5 s also lasted one request longer. Keeping a dial back for anything else has such a cost too. Keeping it for the return of media was not tried, since a participant has timed out after so long an outage.

**Test.** "is back as soon with its six connections to a server", in `session.test.ts`, is expected to fail. The two beside it pass with a short outage, and without the limit.
