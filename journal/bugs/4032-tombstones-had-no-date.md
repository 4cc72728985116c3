# 4032. Tombstones kept rooms from being restored, and took the space of saved rooms

**Found by** two models that tested backups.

**Showed as** `--missing` refusing a room that had been deleted by mistake in a new cluster, or before the backup, or in order to move it to an added shard. Deleting 700 temporary rooms also made a nearly full shard refuse saved ones.

**Cause.** A tombstone had no date, so any deletion outranked any backup. It was stored and counted as a saved room.

**Fix.** Its expiry now gives its date, and only one from after the loss outranks `--missing`. Tombstones have a budget of their own. A room that is handed back unsaved leaves none. See [the restore by dates](../restore-by-dates.md).

**Tests.** `TestMissingBringsBackARoomThatWasDeletedInAShardsFirstWeek` in `cmd/lantern` failed before. `TestOnlyADeletionSinceTheLossOutranksMissing` and `TestTombstonesHaveASpaceOfTheirOwnAndARestoreKnowsWhenThatRanOut` in `store/lead` have the rules.

**Cost.** Tombstones may take up to half of the saved rooms' budget besides, and last until 14 days after an era's start in place of 7.
