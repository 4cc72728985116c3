# 1685. Somebody who joined before the upgrade cannot be moved

**Found by** a model that tested moves across an upgrade.

**Showed as** `stayed: 1` for a current Go client that had joined a cluster of the last release. After a reload it was moved.

**Cause,** from reading. Its logged transport lacks `follows_moves`, and no resume adds that.

**Closed without a fix.** Only a session that the fourth release logged lacks the mark, and that release can no longer run beside this one.
`TestSessionsAndLocksOfTheLastReleaseServeForMoves` moves a session that b198e301 began, and one that it had moved, after the upgrade.
A session that has lasted through two upgrades still counts as `stayed`, which is true.
