# 4033. A restore brought back rooms whose deletion had got 200

**Found by** a model that deleted rooms after a loss, and during the restore.

**Showed as** 12 of 20 deleted rooms returning where a shard had been added, and about 30 of 300 that were deleted while the command ran.

**Cause.** Only a shard that had itself begun on empty disks kept tombstones, though a lost shard's names pass to an added one. And an owner did not look for a deletion that came after the store's check.

**Fix.** A gateway marks a deletion to be remembered while any shard's era is young. The owner compares the date in its own timeline, with the same function as the store. See [the restore by dates](../restore-by-dates.md).

**Tests.** `TestAnOwnerRestoresNoRoomThatWasDeletedSinceTheLoss` in `room`, and `TestWhatHasBecomeOfABackupsShard` in `room/restoring`.

**Cost.** For 7 days after any shard's new era, each deletion writes one more page in its own shard.
