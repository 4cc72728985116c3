# 4883. Wrong clocks let a backup undo later changes

## An app's clock that is ahead

**Found by** a model that read [the restore by dates](../restore-by-dates.md).

**Showed as** somebody being barred again by a restore, though the app had readmitted her after the loss.

**Cause.** A removal and a readmission were compared by their cutoffs, which follow the app's clock as far as the log knows it. The lost part of the log had seen that clock 25 s ahead, and the old disk had not.

**Fix.** A readmission also wins if its own date is the later, or is from after the loss.

**Test.** `room.TestAReadmissionOutranksAnEarlierRemovalWhoseCutoffIsAhead` failed without the fix.

## A store's clock that is slow

**Found by** a model that tested the runbook on real processes.

**Showed as** a room that was open again after `restore --missing`, though the app had locked it after the loss. The store had come back from snapshots, with clocks 60 s slow.

**Cause.** After a new era on old disks, the loss was taken to have come at the time of the backup. The shard's clock had yet to reach that time.

**Fix.** A batch's header keeps when its era began, on the shard's clock, and the loss is no later than that. The era's own number would not do: it follows the wall clock, which can be behind the old disks' last changes.

The same time now dates a founding. By the era's number, a fast clock had put that after the deletions that followed it.

A model that tested the fix found the same if the nodes just start, with no era. A backup now names its shard's generation, and the header keeps when the present one began (`TestALaterGenerationIsALossWhateverTheClockSays`). If the nodes start together twice before the restore, the first of those starts is not known.

**Tests.** `TestADeletionInAStoreThatAFastClockHasFoundedOutranksABackup` and `TestWhatIsSetInANewEraIsLaterThanABackupWhateverTheClockSays` in `room/restoring`, and the finder's scene.

**Cost.** Each batch and each of the leader's heartbeats is 16 to 22 bytes longer. It needs version 7.
