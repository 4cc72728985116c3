# 1152. The manual disagreed with itself, and promised less than the brief

**Found by** a model that listed every promise.

**Showed as** 18 pairs of statements that could not both be true, 42 places where the manual promised less than the brief, and 26 limits that had been written after a failing run.

**Cause.** A change rewrote the page that it was about, and left the other pages that repeated its rule.

**Fix.** For each pair below we read the code, or the page that owns the rule, and corrected the other side. The fixes of other bugs had already outdated most of the remaining pairs.

| Subject | What holds |
| --- | --- |
| History | It is trimmed once a snapshot finds 36 MiB, down to 26 |
| A leave after a goodbye | The gateway asks for 5 minutes, not counting outages |
| A worker that was full | Only the store's rate of joins paces it |
| Backups | There are none, so the app must be able to make its saved rooms again |
| TURN | Only browsers use it |
| A fair connection | Loss or a long round trip makes it so, and a reduced layer does not |
| Figures | Those of performance and overload name the commit that was measured |

**Cost.** None. **Test.** No test reads prose.

**Still open.** P6 says that a drain loses no packet, while the known issues list drains that do. The stronger promise stays, and bug 1133 carries the difference.

**Limits that stood in for a fix.** We read the limits of P1 to P7, and moved six to the known issues: a join after its key is retired, damage that the first version's disks share, a cut-off owner that goes on forwarding, a ready gateway with a wrong `--store`, a newcomer at the start of an outage, and a block that runs out with no gateway.
The windows for replays stay with P4, since they are its definition, and a known issue links to them.
