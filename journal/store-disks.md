# Large commits, and disks that are slow or full

This was written while the store embedded etcd. [store-engine.md](store-engine.md) says what has changed since.

## A large commit

**The problem.** A test's 8 MiB write never committed on a starved machine. That was the test's fault, but the product
could make a commit of 48 MB: a snapshot, or an idle room being copied forward, which happens every two minutes for as long as
the room lives. etcd's leader sends no heartbeats while it writes an entry, and the election timeout is 200 ms. We suspected a livelock, with each
new leader deposed by the same room.

`BenchmarkLargeRoom` has one idle room of 24 MB, copied forward every 5 s so that 30 s are enough, and one busy small room. The slow
link is a proxy. The slow disk was a private copy of etcd that sleeps in its log's `Save`, on all three nodes. One run each:

| | Small room's ack p99 / worst, ms | New terms | Share of the time that gateways refused |
| --- | --- | --- | --- |
| 100 Mbit/s, whole | 4,259 / 4,423 | 2 | 70% |
| 100 Mbit/s, in pieces | 135 / 232 | 0 | 0 |
| 25 MB/s disks, whole | 1,259 / 1,432 | 5 | 10% |
| 25 MB/s disks, in pieces | 35 / 99 | 0 | 0 |

**The guess was half wrong.** There was no true livelock: the commit got through each time, and trimming went on. But one room
stopped the whole shard for seconds, again and again, and on slow disks each copy cost a term.

| Option | Why not |
| --- | --- |
| A longer election timeout | Every leader's death pays for it, and the other rooms still wait |
| A smaller limit for rooms | 1,500 people may have 6 MB of attributes, and history comes on top |
| Split a batch into several etcd writes, in the ledger | Simple, and the leader survives. But every room waits until the last part is in |
| Shrink the batch limit when commits are slow | It does nothing for one large operation. With a slow sync it would also cut throughput when least affordable |
| **A spool: pieces ride with ordinary batches, and the operation comes with the last** | Chosen. Only this one was built |

Nobody waits for a snapshot or a copy, so both may be late or dropped, and the room goes on meanwhile. A copy reads the live room, whose records only
grow while its snapshot stays, so it takes in appends and takeovers as it goes. The room is dated from the first piece, which keeps the
pieces from being trimmed. `TestReplayFromTheHorizon` runs half its seeds with pieces of 100 bytes.

The other large commit was the claim of every room after a mass loss, which now takes 4,096 at a time. Workers keep an append near 256 KB. The store does not enforce that.

## A disk that fills under a running node

etcd ends the process, from inside its locks. A supervisor would restart it, later each time, and a restart on a full disk could end the same way.

| Option | Why not |
| --- | --- |
| Watch the free space, and stop in time | Another program can take the rest between two looks. The database is a sparse file, so it fails at the next flush |
| Have the fatal log call end only its goroutine | It holds the database's lock, so etcd could never be stopped, and its memory would stay |
| **Replace the process with itself, from the fatal log call** | Chosen. A restart on any disk was already safe |

A node now checks for space before it copies or starts, so it waits quietly and does not fetch the leader's database twice a second.
`TestDisksFillUnderRunningNodes` fills the leader's disk, a follower's and then all three, under real processes. There the database fails first. A
one-off variant reserved the database's space, so that the write-ahead log failed in the middle of a write, and it passed too.

## A leader with a slow disk

A commit needs the leader's disk and only the fastest follower's. So a slow disk is harmless on a follower, and on the leader delays everything. The watchdog
saw only commits of over 400 ms.

Slow commits alone are no reason to hand over: the network or all the disks may be slow, and the lead would go round for ever. etcd's own sync times are
histograms for the whole process. So each node makes the same probe, which is to wait for the database's lock and sync one byte, and the leader compares
medians. It needs a *quorum* of clearly faster nodes, since an heir with only slow followers gains little. In case leading is itself what slows a
node, its wait before doing so again doubles. With flushes of 150 ms, another node led after 2.5, 2.6 and 2.7 s.

- The first test passed without the new code. Each commit takes that lock several times, so flushes of 100 ms tripped the watchdog. It now runs below the watchdog.
- The first probe had a fixed period, fell in step with the test's flushes, and reported 12 ms for a lock held 150. Its period is now random.

Not measured: a physically slow disk.
