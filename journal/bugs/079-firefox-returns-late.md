# 79. Firefox came back 9 s after an outage of 28 s

**Found by** a model that tested calls in browsers.

**Cause.** Firefox delays a WebSocket after each failure, half as long again each time, on top of the SDK's back-off. Seven dials to a closed port took 18, 272, 400, 620, 894, 1,342 and 2,161 ms.
With a new query each time they took as long, and with a new path about 15 ms each.

**Fix.** From the fourth failure the SDK in Firefox percent-encodes letters of `signal`, differently each time. Released gateways take that. Every fourth dial is plain, for a proxy that does not.

Asking by `fetch` first fails under a policy that allows only `wss:`, and says nothing behind a proxy.

**Test.** "Firefox meets few failures at any one spelling" fails without it. The probe `calls/outage firefox 28` is right: 1.3 s, in one run.

**Cost.** Behind a proxy that matches the raw path, only every fourth dial can succeed.

**Left, by reading.** A browser whose connection fails in a store outage has no media until that ends, since new keys must be logged. A relay's credentials are renewed only by a new route.
