# 4500. After old disks that just started, `--missing` undid a deletion

**Found by** a model that tried to break [the restore by dates](../restore-by-dates.md).

**Showed as** a room that was deleted after the nodes had started on old disks coming back.

**Cause.** A restore knew a loss only by a new era, and nodes that just start keep theirs.

**Fix.** A generation that began after the backup counts as a loss too, and shards remember deletions for 7 days after it. Having the backup name its revision would have told old disks from a power cut, but would not help files of the last release.

**Test.** The case "old disks that just started" of `TestWhatHasBecomeOfABackupsShard` in `room/restoring` failed before.

**Cost.** After a power cut, only a later backup can bring back a room that was then deleted by mistake.
