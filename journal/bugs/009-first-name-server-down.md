# 9. With the first name server down, nobody could dial the store

**Found by** a model that tested ordinary hosts.

**Showed as** `lookup ...: i/o timeout` for as long as the first server in `resolv.conf` was silent. A rolling restart of the store cut every worker and gateway off, and a restarted worker never came back.

**Cause.** A dial has 2 s, so that it recovers quickly from a partition. That covered the look-up too. The resolver moves on to the next server after 5 s, so each attempt was cancelled first, and the next began with the dead server again.

**Fix.** `tcp.Dial`, which every link between servers now uses: to the store, to workers, between store nodes, and tunnels. A look-up outlives the dial that began it, and callers share it.
Every dial still asks, and takes the last addresses if no answer comes within 50 ms. A name that no longer exists is forgotten. A name's addresses are tried 100 ms apart, so a dead first one cannot use up the limit.
A longer limit would have cost 5 s for every dial, and slowed the return from each partition.

**Tests.** `TestImpatientDialsGetPastASlowNameServer` and `TestDialTriesEveryAddressOfAName` hold this. The first fails if a look-up ends with its dial, or the last addresses are forgotten, and the second if only one address is tried.
The probes `hosts/dns-first-down` and `hosts/dns-first-down-roll` were wrong, and are right.

**Cost.** While DNS is slow, the first dial after a move goes to the old address. A process's first link to each name still takes the resolver's 5 s.
