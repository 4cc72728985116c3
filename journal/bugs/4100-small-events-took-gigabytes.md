# 4100. Small messages in a large room took gigabytes of a gateway

**Found by** a model that tested the system at its limits.

**Showed as** a gateway of over 2 GiB, when 1,000 people on slow lines each sent six messages of one byte a second.

**Cause.** An event's bytes were shared, but each socket kept a slice header for it, which its backlog did not count.

**Fix.** A room writes its events on shared pages, and a socket keeps a bit for each (ec9aa257). What a socket keeps for itself is counted, and one budget bounds the sum (c3643759). The finder's case now peaks at 438 MiB. [The decision](../one-copy-of-events.md) has the figures and what failed.

**Cost.** Once that budget is spent, a client with over 64 KiB of its own is cut off, and resumes.

**Tests.** `socket.TestSmallEventsCostAStalledClientNoMoreThanItsBacklog` was marked. It now counts selections in place of headers, with a third of the bound for a client's own events and a twelfth for a crowd's. `TestClientsThatStallTogetherStayWithinOneBudget` failed without the budget.
