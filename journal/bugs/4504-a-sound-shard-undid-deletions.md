# 4504. `--missing` for one shard undid deletions in another

**Found by** a model that tried to break [the restore by dates](../restore-by-dates.md).

**Showed as** 12 of 20 rooms that were deleted after one shard's loss coming back. They were the other shard's.

**Cause.** Each part of a backup was judged by its own shard alone, and that one had lost nothing.

**Fix.** Any shard's new era or generation since the backup dates the loss for the sound ones too.

**Test.** The case "another shard was lost" of `TestWhatHasBecomeOfABackupsShard` in `room/restoring` failed before.

**Cost.** A shard that is added counts too, as a power cut does in [bug 4500](4500-undeclared-old-disks-undid-a-deletion.md).
