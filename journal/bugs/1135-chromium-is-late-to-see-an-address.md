# 1135. A new address costs Chromium 2.1 s

**Found by** a model that replaced the address of a browser's network interface. The manual promised 0.9 s.

**Cause.** The wait is Chromium's own. We ran a page without the SDK in a network namespace, replaced the address, and made a new peer connection every 60 ms until one listed the new address as a candidate.
In Chromium 156 that took 2,003, 2,026 and 2,059 ms. With no change, the first connection listed the address after 77 ms. So no page can use the address sooner, and the SDK adds about 0.1 s.

Our own test changes only the port of a proxy, as a NAT does, so the browser has no interface to discover.

**Fix.** The manual now gives both figures. No test in the repository replaces an interface's address.
