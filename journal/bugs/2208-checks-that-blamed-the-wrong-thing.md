# 2204 to 2208: checks that blamed the wrong thing, or excused too much

**Found by** models that played mixed loads, ran the audit and read the tests. None of these was a fault of the servers.

| Bug | What was wrong | The rule now |
| --- | --- | --- |
| 2204 | The mutant "a claim in a new history leaps" lived, since an epoch's upper half now rises anyway | Its test also compares the low halves, which are all that packets carry |
| 2205 | The store's tests excused every later move of a worker that had once been 150 ms late | Only a verdict that a successor hears of during that stall, or within a second of it |
| 2207 | The audit knew of a comparison of logs only if two nodes were down at the same moment. It then blamed lantern for handshakes that the limits allow | It counts moves from the epoch's leap, after any restarts that may cause one. Its check of epochs already went by those |
| 2208 | Simulated people asked for over 32 video slots in their join | They add the rest afterwards, as real clients do |
| 2208 | Closing a large room's record held up the generator, and rooms that were still open took that for a gap | A packet that arrives after the run's end does not count |
| 2208 | A relay's crash during a drain was held to the drain's 200 ms | A gap that begins with that crash, or within 0.6 s, has the crash's limit |
| 2208 | A distant client's dials counted towards the second in which a join must be refused | It gets its dial's emulated round trips, or three dials' while a gateway is at fault |
| 2208 | A first handshake that met a drain counted as the drain's gap | It counts as the time to join, but is still held to 2 s |
| 1150 | `steal` excused any verdict, and video behind a thin uplink had no limit | Stops of under 300 ms excuse none, and that video is held to 2 s |

**A proposal that we did not take.** The second for a join could have begun when the `Join` was sent. A gateway that is slow to accept connections would then have gone unseen.
Allowing only the emulated round trips leaves the rule as it was wherever there is no `delay`.

**Two first rules were too wide,** as a model that reviewed them found. One excused any gap that touched a relay's crash, even a drain's that ended just after it.
The other excused everybody who had connected within a second before a drain. That is now her round trip and 100 ms.

**A second cause.** With the dials allowed for, 4 of the 34 to 43 false alarms were left. All four had begun to dial 0.56 to 0.61 s before a gateway's kill, so their `Join` was under way when it died.
Such a join may have committed, and must stay pending until the store is back. The checker now excuses exactly those, and the scenario passed twice.

**What the stricter rules show.** Scenarios with `steal` or a falling uplink can now fail for two open bugs, 1141 and 1540, which they used to hide.
In the everyday scenario of the tests, the longest gap behind its thin uplink was 65 ms in three runs.

Each rule of the simulator but the one on slots has a planted case on either side of it, in `sim/check`.

## 2481: two more mutants that showed nothing

A whole run of `make test-mutants`, which takes 25 minutes on four busy cores, found two more beside 2204.

- **"A repeated append is skipped"** did break the log, but the simulation panicked on a sealed message at the wrong position before it could name the promise. That is now a breach of P1.
- **"An old pass undoes no decision"** lived. Each grant has since got its own time, which keeps the later decision even if two overrides are taken in the wrong order. The mutant now leaves out both comparisons, and is paired with the test of merging.
  No scripted test of moves notices the loss of the first comparison alone, so it may be redundant.
