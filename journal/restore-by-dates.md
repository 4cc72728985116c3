# A restore by dates

## The problem

The store, the owner and the gateway each guessed why something of a backup was absent: from undated tombstones, a log's id, whether a log existed, and whether two policies were equal. Models that tested backups showed 14 ways in which those guesses lost a lock or a removal, brought back a deleted room, or harmed running meetings (bugs 4030 to 4035 and 4038).

## The rule

`room/restoring` compares the backup's record with the live one, and the later date wins. The store asks it for rooms with no log, and the owner for the rest.

| Record | Its date |
| --- | --- |
| A backup's room | When its settings were last set. In a file of version 6, when its part was read |
| Saved settings | When a caller last set them, even to the same values. Restored ones keep their backup's date |
| A deletion | Its tombstone's expiry less 7 days, and in a log its entry's time |
| A meeting's policy | When somebody last set it |
| A removal or a readmission | Its cutoff, which is on the app's clock. A readmission also wins by [its own date](bugs/4883-wrong-clocks-in-a-restore.md) |

A shard that began on empty disks may have a new clock, so whatever a caller has written since the start of that era wins too.

## Options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| The date of a backup's room | Its own, which the store keeps with each change | That of its part, less a second for commits. We built that first, and a slower commit was undone ([bug 4503](bugs/4503-a-slow-commit-was-undone.md)) |
| The date of a tombstone | Its expiry. An old one then reads as from the start of its era, which is right for both of its uses | A new field, and a rule for tombstones without it |
| Which shards remember deletions | Those that a gateway tells to, with each deletion, since only gateways hear every shard | All, always: every cluster would copy a week's deletions forward every two minutes |
| Too many tombstones | One that stands for all further deletions, after which a restore needs `--missing` and says so | Refusing deletions, which the manual promises to take; or forgetting some in silence |
| A restore before an upgrade is finished | The same function, with the one date that version 6 has, and that version's fields on the wire | Refusing it, which we did at first ([bug 4347](bugs/4347-no-restore-during-an-upgrade.md)) |

## The review

A model that worked on the store read the design first.

- Missing rooms must come back only if the shard was lost, and not merely because it is young. The rule has that.
- A readmission's cutoff must be at least that of the removal which it lifts, and win a tie. It does.
- An earlier shard of a name's chain must not answer "left out" for a room that a later one has. It now answers only for a deletion since the loss.
- It asked that a readmission which gets 404 leave a record too. We did not follow that: the caller is told that nothing happened, and the manual names the case.

## What remains

After old disks, or a second era, the time of the loss is not known. Any remembered deletion since the backup then outranks `--missing`. A readmission from before version 7 left no record, so a backup from less than a day before the upgrade can undo it.

## Cost

Version 7 adds three fields to a timeline, two to an entry, two to a change of saved settings, and a list of readmissions to a snapshot, which shares the limit of 10,000 with removals.

A million rooms took 15.2 s to back up and 26.2 s to restore, in one run of `BenchmarkBackupOfAMillionRooms` on four cores of a busy machine. [Earlier runs](backups.md#cost), which were not made in turn with this one, restored them in 24.2 s with requests in JSON and 14.5 s in protobuf. So most of the loss is probably the return to JSON for [bug 4340](bugs/4340-backups-failed-across-builds.md), but we did not time the dates apart.
