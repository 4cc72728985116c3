# Reading the store against etcd's source

This was written while the store embedded etcd. [store-engine.md](store-engine.md) says what has changed since.

## The problem

The store embeds etcd 3.7.4 and calls it below its client API, where little is documented. It passed its
fault tests. This was a second reading, by a party that had not written it, with etcd's source open. The
question was whether any schedule loses an acknowledged write, repeats an epoch, or answers from stale state.

## What was found

| Finding | Consequence | Test |
| --- | --- | --- |
| A leader deposed while catching up dropped the batch that it had just read. etcd checks the context before a read and not after; we checked after, when the ledger had moved on | The node's table lacked a committed batch, and its next fence still succeeded. It would either exit on a position that did not match, or lead without an acknowledged write or claim | `TestBatchReadAsATermEndsIsKept` |
| Raft's heartbeats do not depend on the database. A leader waits for each commit, so once its database is stuck it writes no more log, and nothing blocks its heartbeats | No commits and no election, for as long as the disk is stuck: 30 s in the test, which then gave up. Now another node serves after 487 ms (one run) | `TestLeaderWithAStuckDiskHandsOver` |
| The same for a node elected before it has loaded the rooms | The shard waited for it | `TestNodeElectedWhileLoadingHandsOver` |
| A snapshot that covers few records could take a room past etcd's request limit | Every attempt to copy the room forward would end a term | `TestSnapshotThatCoversLittleCannotOverfillARoom` |
| A room's back-off counted from the placer's last step, not from the release | Up to 50 ms too short. The oversized-room test expected the claim in the same round, which held only because its rounds are a second apart. It now expects the wait | `TestOversizedRoomLosesItsEpoch` |

The first two tests were seen to fail with the fix taken out. Two paths had no test and proved sound: full
disks (`TestFullDisks`, on real small file systems), and a follower so far behind that etcd replaces its
database (`TestFollowerThatIsSentTheDatabaseCanLead`). A disk that fills under a running node is in
[store-disks.md](store-disks.md).

For the loading node we considered withholding its vote until it is ready. That would not help the stuck
disk, and after a restart of all nodes nobody is ready. One watchdog covers both.

## Old disks on most nodes

Disks alone cannot show this. Two old disks look just like one old disk and one that lags, which the store must survive.
But the loss is a repeated epoch, and so a repeated nonce, and restoring machine snapshots is a natural thing to do.

The evidence is elsewhere: every worker and gateway hears a Pulse ten times a second. It now carries the
commit's number, and each peer sends the furthest one back to a new leader, ahead of its Sync. So a worker
that saw the lost history proves the loss before it can be given a room.

| Option | Why not |
| --- | --- |
| The peer notices that the term has gone down | So does a late Pulse from a deposed leader, and a false alarm drops every room |
| Compare the epochs in a Sync with the table's | It misses lost appends, and the index ceilings are appends |
| Put the number in the Hello | A lagging node that never restarted has only old Hellos |
| **The leader compares, and commits the new era directly after its last batch** | Chosen. A leader that is merely deposed also lacks commits, but it cannot make that one |

## Many workers that lose only the store

The guard kept their rooms in place for ever, refusing every change. Moving them at 750 ms, when refusals
begin, would be wrong: TCP retries at about 200, 600 and 1,400 ms, so a 500 ms blip can be a far longer
silence. They now move after 3 s, the time already allowed for stragglers, and only if the rest can carry them.
Between 750 ms and 3 s they still refused, until a worker [held requests that a gateway vouches for](fleet.md#workers-that-lose-only-the-store).

Playing that on real processes showed something worse: a 500 ms blip to three workers of six moved their rooms
after 290 ms. A new rule let the guard pass a worker whose address a live one had taken, and a silent worker
counted as its own replacement. The placer's tests gave workers no addresses, so they all passed. They do now.
With the fix the blip moved nothing, and a partition of 8 s moved the rooms at 3.0 s, after 49 refusals among 27 people.
