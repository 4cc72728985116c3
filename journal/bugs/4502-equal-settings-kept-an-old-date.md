# 4502. An older backup beat the last one, if that had changed nothing

**Found by** a model that tried to break [the restore by dates](../restore-by-dates.md).

**Showed as** an open room, after a restore of the last backup and then of an older one. The old disk had the same lock as the last.

**Cause.** A restore wrote nothing for equal settings, so they kept the old disk's date.

**Fix.** They take the backup's date if that is later. A healthy shard has the same dates as its backup, so it writes nothing. Files of version 6 have no dates for rooms, and still raise none.

**Test.** `TestAnOlderBackupLosesToALaterOneThatChangedNothing` in `room`, and `TestADatedRoomIsComparedByItsOwnDate` in `room/restoring`, which failed before.

**Cost.** Such a room counts as brought back.
