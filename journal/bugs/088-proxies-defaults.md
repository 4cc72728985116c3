# 88. A proxy's defaults delay recovery

**Found by** a model that ran the cluster behind stock proxies.

**Showed as** 8.5 s without sound for 2 of 40 people when a gateway and a worker froze behind HAProxy's default checks, and changes that waited 46 s after a rolling restart behind nginx's defaults.

**Not fixed.** HAProxy sends dials to a frozen gateway for 6 s. Four dials fit in 2 s, so with two gateways one client in 16 misses however the later ones are paced. Dialling several at once would cure that,
but a browser may not, and it would feed [bug 82](082-redials-in-a-jam.md). nginx's default lets one request in 10 s through to a gateway that has failed, whatever clients do. The files in `deploy/proxies` have neither fault.

**What failed.** We tried seven dials 200 ms apart, which is about what 99% in 2 s would take. That client needed 2.16 s for six misses. Behind one miss and a gateway that takes 500 ms to answer, as a survivor does,
it needed 2.7 s and seven dials, in place of 1.8 s and three: each dial was cut short by the next. A browser has one handshake with a server at a time, so it cannot have both.

For nginx no fix exists outside its configuration. It shuts a gateway out for 10 s after one refused connection, so two restarts within that time leave it none, and it answers 502 by itself.
In front of two stub servers that restarted in turn, it answered 502 for 9.7 s with both up, and sent them no request, so there is nothing that a gateway could answer differently.
Keeping the port open to the end of a drain would not help either, since any newcomer between the two processes is refused.
A gateway that closed its first WebSocket would end the trial sooner, but not those 10 s.

**Test.** `TestABalancerThatKeepsPickingASilentGatewayCostsUnderTwoSeconds` is expected to fail, and so is `TestGatewaysRestartInTurnBehindNginxWithItsDefaults`, which runs nginx.

**Since standbys nominate their clients,** most media needs no dial. With HAProxy's default checks in place of ours, all eight Go listeners heard again within 0.3 to 0.5 s of such a freeze, in 12 of 12 runs. Neither delay ends a call.
