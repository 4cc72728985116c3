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
Nobody has yet gone through all the limits in `docs/promises.md`, to move those that stand in for a fix to the known issues.
