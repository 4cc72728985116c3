# 4501. On disks of an earlier era, no lock was restored

**Found by** a model that tried to break [the restore by dates](../restore-by-dates.md).

**Showed as** old, open settings being kept as newer, after a cluster that had been founded again went back to its first disks.

**Cause.** Any other era that had begun on empty disks was taken for a founding since the backup, so all that it held counted as from after the loss.

**Fix.** An era below the backup's is an old disk if it has had a later generation, as its nodes' start gives it. One that a slow clock has just founded has had none.

**Test.** The case "disks of an earlier era" of `TestWhatHasBecomeOfABackupsShard` in `room/restoring` failed before.

**Cost.** None.
