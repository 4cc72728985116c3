# 88. A proxy's defaults delay recovery

**Found by** a model that ran the cluster behind stock proxies.

**Showed as** 8.5 s without sound for 2 of 40 people when a gateway and a worker froze behind HAProxy's default checks, and changes that waited 46 s after a rolling restart behind nginx's defaults.

**Not fixed.** HAProxy sends dials to a frozen gateway for 6 s. Four dials fit in 2 s, so with two gateways one client in 16 misses however the later ones are paced. Dialling several at once would cure that,
but a browser may not, and it would feed [bug 82](082-redials-in-a-jam.md). nginx's default lets one request in 10 s through to a gateway that has failed, whatever clients do. The files in `deploy/proxies` have neither fault.

**Test.** `TestABalancerThatKeepsPickingASilentGatewayCostsUnderTwoSeconds` is expected to fail. nginx's case has none.
