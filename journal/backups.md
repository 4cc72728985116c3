# Backups

## The problem

The manual forbade backups, since a copy of a disk holds keys and packet indexes that must never be used again. A model that tested outages lost every disk, and found 20 of 20 locked rooms open. Running meetings now hand their state to the new era, but a saved room between meetings is on no worker.

## What goes in

| Option | Verdict |
| --- | --- |
| Copy the Raft log or a data directory | It brings back keys, epochs and index ranges, and can only replace a whole shard |
| Saved rooms and removals, read through a gateway and offered back room by room | Chosen. Nothing in it bears on P3 or P4, and it fits a cluster with other shards |
| Add the locks of running meetings | A meeting that outlives the loss keeps its own. One that does not has nobody left inside to unlock it |

A file is a gzip stream of parts, of which only the last names no next page. gzip's checksum finds damage, and that last part finds a cut between two streams.

## Never replacing newer state

[A restore by dates](restore-by-dates.md) has since replaced the rules in this section and the next.

The hard case is absence: a room that the store lacks was either lost or deleted.

| Option | Verdict |
| --- | --- |
| Bring back whatever is missing | A restore on a sound shard would undo every deletion since the backup. It is now `--missing` |
| A tombstone for every deletion, kept as long as saved rooms | An app that makes and deletes 40,000 rooms an hour would leave 86 million |
| Bring back missing rooms only to a shard that has begun on empty disks since, and keep tombstones for its first 7 days | Chosen. A tombstone is a saved room under a name that no room can have, so it expires and is compacted as they are, with no new format |

A saved room's timeline says when it was last configured, so no new field was needed to tell an old disk's settings from newer ones ([bug 2811](bugs/2811-used-settings-passed-for-new.md)). Each part is dated by its own shard's clock. On a shard that began on empty disks, the write must also be older than the era, since that shard's clock may be new.

Rooms without a log are saved by the store, about 140 in a call, through the same clearances as any new name. Rooms with a log, and all removals, go through the room's owner as a command, since only an owner may write a log.

## What the review changed

A model read the design before it was built.

- A scheduled backup just after a loss is nearly empty, and would have been "the latest". A backup now replaces no file, and a restore says when no shard has been lost since its file.
- The design skipped a room that had been configured since the loss. One moderator's change to one meeting would then have left the room unsaved and open for good. The settings are now always saved, and only that meeting keeps its own.
- One time for all shards compared their clocks.
- A restore of the wrong, older file blocked the right one.
- Counts alone would have let an operator believe that the locks were back, so the command names the rooms that it has left.

A second era within the 7 days makes the shard forget that it began empty. The restore then names the rooms that it has left out, and `--missing` brings them back.

**Bug 2513.** We told a log that had outlived the loss by its having begun before the backup, although the review had warned of that. With new store machines whose clocks were 40 s slow, the same model saw 32 of 44 locks and all 52 removals left out as "newer".
A backup now names each log, and only that same log keeps its own removals. No time is compared. `TestABackupsRemovalsHoldInAnyLogButTheirOwn` failed with the old rule.

## Cost

A million rooms with 100 bytes of metadata are about 150 MB. These are all the runs of `BenchmarkBackupOfAMillionRooms` on four shared cores, which ran the command, a gateway and three nodes.

| Build | Backup, s | Restore, s |
| --- | --- | --- |
| JSON, and the standard gzip in turn with each read | 40.8 | 24.2 |
| Protobuf, and a quicker gzip beside the reads | 14.3, 13.7 | 20.3, 19.2 |
| Also six calls of 64 KiB at a time, in place of eight of 20 | 13.8 | 14.5 |
| The disk alone, with a sync, for one copy and for three | 0.18 | 0.55 |
| The file's checksum alone, for one pass and for two | 0.05 | 0.1 |

The first build had taken 30 and 17 s on 32 cores. We did not time the three changes of the second row apart.

**Neither the disk nor the checksum is the limit.** A backup is read at the store's lowest priority, 16 MB/s, which takes 9.4 s. That budget keeps acknowledgements from queueing on a thin link, so it stays. The rest is the commit that each page's answer waits for.

A restore is 26 times its disks' time. With calls of 20 KiB the command used 0.7 cores, the leader 0.55, the gateway 0.5 and each follower 0.1, so it mostly waits for its few calls in flight. The leader spends about 3.5 µs on a room, in the loop that commits all changes.
More calls at once would hold that loop for longer than the present 8 ms, while people are joining again after the loss. What a restore does to their acknowledgements was not timed, and neither was reading the removals of 40,000 logs.
