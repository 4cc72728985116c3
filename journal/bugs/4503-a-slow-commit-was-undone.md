# 4503. A restore undid a lock whose commit was slow

**Found by** a model that tried to break [the restore by dates](../restore-by-dates.md). The last release had the same allowance.

**Showed as** 12 of 12 rooms being open again after a plain restore to a healthy cluster. Their locks had waited 1.3 s for the store, while the backup ran.

**Cause.** A change is dated when its owner decides it, and was compared with the time of the backup, less one second. Nothing bounds a commit by that.

**Fix.** The store keeps each change's date with the settings, and a backup copies it. Two dates from one log are then compared, and no delay matters. A longer allowance would have kept more of an old disk's settings instead. Files of version 6 have no such dates, and keep the old rule.

**Tests.** `TestADatedRoomIsComparedByItsOwnDate` in `room/restoring` failed before. `TestSettingsAreKeptWithTheirDateWhileTheirRoomHasALog` in `store/lead` has the store's part.

**Cost.** About 11 bytes for each change of saved settings, and for each room in a backup.

**Files of version 6.** A shard that has begun no generation since the backup has lost nothing, so any of its settings that differ are the later ones. A plain restore now keeps them, whatever their date. The case "a slow commit, in a sound shard" of `TestTheLaterRecordWins` had been expected to go the other way.

**Left.** After a power cut, or with `--missing`, such a file can still undo a slow commit. The live date is then before the backup's, just as an old disk's would be, and the file has no other. The time of the commit would settle it, but the release that made such a file stored none, so no later build can. `TestAnUndatedBackupUndoesNoSlowCommitAfterAPowerCut` is marked.
