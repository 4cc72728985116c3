# Raft directly, in place of embedded etcd

## The problem

The store used etcd only as a log, and paid for the rest. Each batch was written twice, to the write-ahead log and to a database, whose flushes
and compactions stopped commits. In the whole fleet a leader's commits took 40 to 150 ms, and a restarted node voted after 8.5 s.

Much of our own code was there to work around it. We checked every page of a database that has no checksums, predicted revisions to keep
several batches in flight, slowed Raft's clock by reflection, forged heartbeat answers for a follower that was syncing, gave it credentials
through `/proc`, and replaced the process when its disk filled. A probe of the Raft library alone had been twice as quick, but had no restart, catch-up or membership.

## Both, measured

Embedded etcd is `3f26e2c`, and Raft directly is `fa02377`. The runs compare `ae4c887` with the former plus the same pacing of writes, on an otherwise
idle 32-core AMD EPYC virtual machine: three nodes on one disk, 300 workers, 40,000 rooms. One run each. Batches were not yet compressed.

| | Embedded etcd | Raft directly |
| --- | --- | --- |
| 200,000 changes/s for 80 s: ack p50 / p99 / max, ms | 14.8 / 34.1 / 181 | 13.3 / 26.9 / 91 |
| The same: commit and apply, mean ms | 5.3 | 3.9 |
| The same: cores of the leader, and of a follower | 2.73, 0.86 | 2.54, 0.51 |
| The same: resident memory, and disk, GB | 3.1, 1.6 and its write-ahead log | 1.8, 1.5 |
| 400,000 changes/s for 64 s: p50 / p99 / max, ms | 23.6 / 75.0 / 324 | 17.8 / 49.6 / 254 |
| Leader killed: longest wait, and calm after, ms | 427, 408 | 210, 266 |
| Leader paused: the same | 531, 1,118 | 559, 578 |
| Restart after 2 s, with the disk: votes, ready, s; others' p99, ms | 4.9, 16.9; 30 | 1.1, 9.1; 34 |
| Restart with an empty disk: the same | 9.4, 29.3; 300 | 7.2, 17.3; 25 |
| Three workers and no changes: cores of the leader, and of a follower | 0.13, 0.12 | 0.08, 0.07 |
| Our lines, without tests | 4,400 | 4,400, and 800 that read the earlier data |
| The binary, MB | 43 | 37 |

"Calm" is the end of the last 50 ms in which the p99 was over 50 ms. Raft directly is better or level in every row, so etcd went.

**The gain in steady latency is smaller than the probe promised.** Of the 13 ms median, a commit and its apply are 3.9, with a sync of about 1.2. The rest is the workers' and the leader's
own batching. The tail is the leader's one goroutine, 82% busy in a profile, of which the engine has a twentieth. The large gains are in memory, in faults, and at twice the load. It did not save code either: what went on workarounds now goes on a transport and a reader.

## The targets

| Target | Result |
| --- | --- |
| Ack p99 of 25 ms in every minute of 30, at 200,000 changes a second | **Missed.** On the idle machine, at `746d372`, eight windows of 35 s gave 24.2 to 28.2, and 26.1 in all. It was not run for longer there |
| Flat memory and disk | Met, in the half hour below |
| 50 ms at 400,000 | **Missed.** The 64 s above just met it. A run of 120 s had windows of 55 to 119 ms, and then three of about 1 s. Its CPUs waited 37 s for the host's, against 1 |
| A new leader and calm within 1 s, in one term, with nothing refused | Met in both runs: 209 and 266 ms after a kill, 576 and 578 after a pause |
| A restarted node votes within 5 s, and the others' p99 stays under 50 ms | Met in both: 0.9 and 1.1 s, at 31 and 34 ms. On a crowded machine, before the reader and the pacing below were mended, it took 2.5 s at 267 ms, and once 7.6 s |
| An empty one catches up under load | Met in both: 5.4 and 7.2 s, at 26 and 25 ms |

Both misses lie in the leader's one goroutine. It spends a third of its time checking changes and a third applying them, mostly on cache misses in finding each room. At 400,000 it has no
slack, so a stall is never worked off. Applying on a second goroutine, or splitting the table by room, is what we would try next. It would also shorten the 9 s in which a node loads the rooms.

Half an hour, at `ae4c887`, with all three nodes and the load on one machine of 8 cores that was about 70% busy:

| | Ack p50, ms | A minute's p99: best, median, worst after the first, first | Memory, GB | Disk, GB |
| --- | --- | --- | --- | --- |
| Embedded etcd, 200,000 | 34 | 55, 79, 254, 4,468 | 3.9 to 4.4 | 1.8 to 1.9 |
| Raft directly, 200,000 | 26 | 42, 61, 368, 1,369 | 1.9 throughout | 1.5 throughout |

At 400,000 that machine was saturated, with a p99 of 0.5 to 7 s. After five minutes the store stopped. We did not see the nodes' logs, but three of 2.8 GB had come to the size of the 8 GiB disk,
and all three processes had dropped their rooms, as nodes do that wait for space. They also read their whole log twice a second meanwhile, which is mended.

Another half hour, at `6073d90`, had a virtual machine of 8 cores for each node and one for the load, with a round trip of about 3 ms. At 200,000 the ack p50 was 23 ms and the p99 57.
A minute's p99 was 33 at best, 48 at the median and 604 at worst, so **no minute met 25.** Memory crept from 1.8 to 2.0 GB, and the disk stayed at 1.1. At 400,000 those machines
could not keep up: the p50 was 1 to 11 s, the load's workers were failed six times, and we stopped it after five minutes.

In the whole fleet, on separate machines with three shards (`9cddfb3`, one run), a leader and a worker were killed together. The worker's rooms were claimed after 78 ms at p99,
and its people's gap p99 was 344 ms, against 6,046 in the first release. The restarted node fetched 19 MB and voted after 1.0 s, against 8.5, and had loaded its rooms 3 s later.

## Choices

**The write-ahead log.** None of these but the last was built.

| Option | Why not |
| --- | --- |
| A key-value store, such as Pebble | It would write each batch twice again, and compact |
| `hashicorp/raft-wal`, `tidwall/wal` | They read at random, which we turned out not to need, and etcd's would stay anyway, to read the earlier data |
| Our own | Preallocation, cutting segments and syncing them are solved |
| **etcd's `wal` package, with no snapshots** | Chosen |

Raft reads only memory, which holds a few seconds of entries. Everything else reads the disk in order: a start, a copy, loading the rooms. A segment may hold
entries that a later leader replaced, so a reader takes only those whose term matches an outline of the log. The batches that rooms still need are the
whole state, so a "snapshot" is only an index that a follower must reach by copying.

**A voter still lives for one run.** Now that the transport is ours, a node could keep its ID and hold back its vote. But the leader would remember the old disk's progress,
which Raft never lowers, and the rule that we had was already model-checked. It costs three small entries. Members are no longer on disk at all: they come with the copy, or with the receipt.

**Terms go on from a random point** after each comparison of logs. Two histories can fork if all disks are old, and Raft's rule that a term and an index name one entry then fails.
With random terms it holds again, so two nodes find their common prefix from their lists of terms alone.

**A leader answers before its own sync.** Two followers' disks are a quorum. That replaced a probe of every node's disk, a comparison of medians and a back-off, 120 lines, with one rule:
hand over when 128 entries behind. Raft's asynchronous writes also keep heartbeats flowing during a sync, which removed two of the four fixes in [store-slow-quorum.md](store-slow-quorum.md).

**A closed link starts an election.** Followers forget a leader that hangs up, and stand 25 ms apart. With a small store a killed leader's rooms had new owners after 36 ms, against 306 for a paused one.
At the peak the longest wait is still 210 ms. We take that to be the kernel freeing 1.8 GB before it closes the sockets, but did not trace it.

**Fewer messages.** Raft follows each commit with an empty append, and sends heartbeats while entries flow. Both are dropped. That was not measured by itself.

## The upgrade

| Option | Why not |
| --- | --- |
| Speak etcd's protocol until all nodes are upgraded | Both engines, for good |
| Report ready while waiting, so that a rolling restart runs through | The store has no quorum from the second restart to the third, and an operator who pauses there is told that all is well |
| **The nodes restart together** | Chosen. A small store was away for 0.4 to 0.7 s, and media went on |

With the peak's 1.4 GB the store was away for 27 s, on a busy machine: 2 to verify, 5 to import, 7 to copy and 12 to load the rooms.

The two builds ask for each other's status at different paths, so neither acts on the other. A node that is upgraded alone changes nothing on its disk, and says on `/readyz` what to do.

Only the winner of the comparison imports. Its new log ends at the very term and index of the old one, or a crash at that moment would let a shorter log outrank it.
The first release wrote no checksums, so the nodes compare each batch first. That closes the two minutes in which damage was served after an upgrade.
In a database with seals, one run tried 334,193 damages: 284,221 were found, and the rest left the batches as they were.

## Wrong guesses

- **That the library's decoder would do.** A restart verified 0.9 GB in 3.5 s. The decoder copies each entry twice and we copied it once more, and on a new process's small heap
  the collector then ran all the time. `BenchmarkRead` on four cores: 0.3 GB/s, 1.6 with the collector held off, and 12 with a reader that copies nothing.
- **That a status request times the link.** It times both CPUs too. On a busy machine the copy stayed at its floor, and took 43 s. The kernel's own round trip for the connection does not have that fault.
- **That an outvoted node could remember that in memory.** After a crash it ties with the one earlier copy that is left. It now marks its disk. Rereading showed this and the next.
- **That the leader's hang-up on the link for heartbeats is enough.** Entries still in the other socket bring the leader back to life, so either link's end counts.

Rereading also showed an older fault. A term's number is the era times 2^32 plus a revision, and a new leader took the era back out of what workers had heard.
At 300 commits a second the revision carries into it after 165 days, and every term would then have started a new era. The numbers are now compared whole.

## The model

The Spin model now has whole logs, copies that change a log in place and may stop after any entry, a member that catches up under its own ID, and a leader that commits without its own disk.
With 2 stops and 3 terms it holds, and Spin finds a lost write for each of six rules taken out. The new one is forgetting the vote while catching up.
A seventh, a copy that erases the log first, needs four stops. We gave up on that after 12 million states.
