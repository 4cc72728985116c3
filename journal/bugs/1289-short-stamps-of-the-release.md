# 1289. One old disk stopped a shard during an upgrade

**Found by** a model that tried to break the fix of [bug 1010](1010-old-disk-wins.md), which had caused it.

**How it showed.** With one node still on the previous release, all three restarted, and one had an old disk. The nodes took that disk for one of another branch, and waited.

**Cause.** That release keeps only a stamp's first and last history, so the old disk's was missing from the best log's list. Its nodes also tell of no histories, so the second good disk did not count.

**Fix.** A node that tells of none counts as having been in the best log's history if its last term lies in that.

**Test.** `member.TestANodeOfThePreviousReleaseVouchesForTheBestLog` failed without the fix.

**Left on purpose.** If most disks go back to a history that the release has dropped from the list, the shard still waits, where the release went on. From the stamps, that is the same picture as bug 1010 with a fork that the release made, and guessing would lose data there.
