# 730. A client handed on a feed that an earlier owner had stamped

**Found by** the audit (seed 2150615254), a quarter of an hour after the change that caused it. No release has it.

**The change** was meant to end the rest of [bug 173](173-stale-feed-in-a-jam.md). When a drain's media overtakes the old owner's last feed, a client drops that feed and must resume on a new connection.
In 1ff99a1b† both clients kept such a feed for up to 300 ms. If a seamless `Attached` came by then, they took the feed as the new owner's. A gateway does the same with feeds that have not left it.

It worked. One gateway was stopped for 70% of the time, in bursts of about 60 ms, while 180 people chatted through seven drains. Three runs each, in turns:

| | Moves | Clients that hung up |
| --- | --- | --- |
| Before | 750, 750, 780 | 1, 89, 60 |
| With the change | 750, 750, 720 | 0, 0, 0 |

**What was wrong.** The events were committed and in order, so we reasoned that it could not matter who changes their stamp. But P3 is about stamps: after epoch N+1's media, the application got an event
of which the only copy on the wire said N. The simulator's checker reads what the client admits, and saw nothing. The audit reads the wire too.

**Fix.** dbe7eadd† reverts the change.

**Left.** Those clients redial, and lose nothing. A cure that keeps P3 must have the events sent again. On the same connection that takes a new request, a flag for gateways that know it, a mark on the `Attached`
that answers it, and a limit against abuse. The owner would still serve a second resume, so only the TLS handshake would be saved. We did not build it.
