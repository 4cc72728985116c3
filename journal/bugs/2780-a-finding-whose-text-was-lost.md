# 2780. A broken audit after a storm that stopped the store

At a4b3f754, the full audit with seed 19447950 was broken about 315 s in. The output was cut off, so we knew only the time. A storm had just restarted all store nodes and three workers, and the next play killed a worker while every gateway was paused.
Six imitations of that sequence passed, and so did two more runs of the seed. A seed does not repeat a storm, since its draws depend on how long each step takes.

**The likely cause** is bug 2817: for 10 s after a store outage, a takeover needed signalling. The manual stated that limit, and the judge allowed for it. But the judge saw an outage only if one of the two missing nodes had been killed, paused or cut off. A storm stops a node with SIGTERM in one draw of five, so it sometimes stops two.

We found that by reading the judge for outages that it cannot see, and then played it: SIGTERM to all three nodes for 3 s, and then the same play. On 614bbe3f that was broken at the first try, with "only 0 of 9 streams came back before the gateways woke".
The first record is lost, so we cannot prove that this was its finding. It fits the plays and the time, and routes in the media did not exist yet, which rules out bug 2920.

**The fix** is that of bug 2817, in fb4c1506†. The judge no longer allows for an earlier outage at all.
