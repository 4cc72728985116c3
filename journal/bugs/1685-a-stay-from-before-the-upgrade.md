# 1685. Somebody who joined before the upgrade cannot be moved (open)

**Found by** a model that tested moves across an upgrade.

**Showed as** `stayed: 1` for a current Go client that had joined a cluster of the last release. After a reload it was moved.

**Cause,** from reading. Its logged transport lacks `follows_moves`, and no resume adds that.

**Fix.** None was tried, and it has no test. The answer truly says that she stays, and the manual now lists the case.
