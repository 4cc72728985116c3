# 79. Firefox came back 9 s after an outage of 28 s

**Found by** a model that tested calls in browsers.

**Cause.** Firefox delays a WebSocket after each failure, half as long again each time, on top of the SDK's back-off. Seven dials to a closed port took 18, 272, 400, 620, 894, 1,342 and 2,161 ms.
With a new query each time they took as long, and with a new path about 15 ms each.

**Fix.** From the fourth failure the SDK in Firefox percent-encodes letters of `signal`, differently each time. Released gateways take that. For a proxy that does not, a dial is plain whenever Firefox would not hold it.

Asking by `fetch` first fails under a policy that allows only `wss:`, and says nothing behind a proxy.

**What failed.** At first every fourth dial was plain. The probe passed most runs, and took 3.2 s and 6 s in two, which we suspected of being a regression. It was the same bug, four times slower:
a log of the dials showed Firefox holding the plain ones after half a minute, and a held dial was repeated at the same path. After an outage of 100 s the call came back in 26 s.
The next try kept its count for each session, so the rejoin that follows a long outage began with a plain dial, which was held for 2 s. The count is now the page's.
The first test had no model of Firefox's delay, and so could not see any of this.

**Test.** The three of "after failures at a gateway's path, Firefox" play five minutes against such a model. Two failed with every fourth dial plain.

**Cost.** Behind a proxy that matches the raw path, Firefox returns no sooner than its own delay allows. Other tabs' failures are not counted, so a plain dial can still be held, until the next replaces it.

## Two more, found by reading

**A connection that failed in a store outage stayed down until that ended.** The SDK only asked for a new one, whose keys must be logged, and a browser gives the old one up after 15 to 30 s.
It now also restarts ICE every 3 s until either works. We had believed that Firefox could not come back, but with restarts under way it does.
"a connection that fails in a store outage comes back before the store does", in `network.test.ts`, cuts both browsers off for 40 s, and failed before.

**A relay's credentials were renewed only by a new route.** Where the gateway names a relay, the SDK now resumes every 8 hours, which brings fresh ones, and restarts ICE with them.
"a relayed call moves to fresh credentials before its own run out" failed before. It fires the timer early, and no test lasts a day. The cost is a moment in the state `reconnecting`, with media flowing.
