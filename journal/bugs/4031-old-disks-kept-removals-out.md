# 4031. After old disks, a restore left removals out and said nothing

**Found by** a model that put a cluster back on old disks, and restored a later backup with `--missing`.

**Showed as** "removals in 0 rooms", and a removed person getting in with her old token.

**Cause.** A log with the backup's id was taken to have outlived the loss, so whatever it lacked counted as lifted. An old disk has the same id.

**Fix.** A readmission leaves a dated record, and for each identity the later of the backup's removal and the live record wins. See [the restore by dates](../restore-by-dates.md). One date for a room's last readmission was proposed, but a single one after the loss would have kept all of that room's removals out.

**Test.** `TestTheLaterOfARemovalAndAReadmissionWins` in `room`. The earlier `TestABackupsRemovalsHoldInAnyLogButTheirOwn` asserted the mistaken rule, and is gone.

**Cost.** A readmission keeps its room's log for a day, as the removal would have.

**Kept.** `seeded.TestRandomSchedulesOfBackups` draws removals, readmissions, old disks and restores of any backup, and tries each old token after each step. A mutant with this bug breaks P1 there.
