# 4347. No backup could be restored during an upgrade

**Found by** a model that tested the new restore by the runbook. No release had the bug.

**Showed as** "a backup can be restored only after 'lantern upgrade finish'", right after the runbook's `init --upgrading`. Every saved room stayed unlocked until all servers had one build.

**Cause.** [The restore by dates](../restore-by-dates.md) asked for version 7. We had gone by the page on backups, which asked for a finished upgrade, and had not read the runbook's steps.

**Fix.** At version 6 the same function decides, with the dates that this version has. Gateways also send its fields, and stores and owners take them from older gateways. Nothing of version 7 is stored until the upgrade is finished.

The same tester showed that a readmission from version 6 can be undone by a restore after the upgrade, since that version records none.
A log now keeps when it rose to version 7. If it has lasted since the backup, and no shard can have lost anything, it takes no removal from before that time (`TestARestoreToASoundClusterUndoesNoReadmissionFromBeforeTheUpgrade`).
No fix is possible for the rest. After a restart of most nodes, or once the log has gone, the cluster holds just what it would if it had lost the removal or deleted the room. `TestARestoreUndoesNoReadmissionFromBeforeTheUpgrade` is marked for that.

**Test.** `TestABackupIsRestoredAtEachStepOfAnUpgrade` in `cmd/lantern` failed before.

**Cost.** Until the upgrade is finished, a restore asks for seats as the last release's did.
