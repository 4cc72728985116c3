# Catching up, and commits in flight

This was written while the store embedded etcd. [store-engine.md](store-engine.md) says what has changed since.

## A restart under load

Every restart copied the leader's whole database, as fast as TCP would go. In the whole fleet that took 44 to 48 s.

The runs below had three nodes in network namespaces of one machine, each capped at 200 Mbit/s each way, with 8,000 rooms and 50,000 changes a second.
A follower was killed and started again. The machine was shared, at a load average of 30 to 110, so compare each row's acknowledgements with its own steady figure. One run each:

| Build | Disk | Fetched, MB | Voted after | Ack p50 / p99, ms: steady | Meanwhile |
| --- | --- | --- | --- | --- | --- |
| Before | Kept, 1 s away | All of 250 to 490 | Ready after 33 s | 12 / 19 | 41 / 138 |
| Deltas, paced, from a follower | Kept, 1 s away | 12 | 2.6 s | 14 / 55 | 13 / 73 |
| | Kept, 5 s away | 39 | 3.6 s | | 13 / 69 |
| | Empty | 424, and then all again | 58 s | | 26 / 119 |
| Also telling the leader how far the copy goes, at the highest load | Kept, 1 s away | 21 | 4.8 s | 15 / 76 | 17 / 88 |
| | Kept, 5 s away | 45 | 4.9 s | | 15 / 65 |
| | Empty | 474 | 27 s | | 15 / 82 |

Loading the rooms took another 1.6 to 4.6 s. On 39 separate machines, in `leader-at-peak.yaml`, the restarted node voted after 8.2 s before, and 2.9 s with deltas.
In the whole fleet it fetched 74 MB in 5.3 s and voted after 8.5 s, which misses the target of 5.
What the pacing and the choice of a follower give, each by itself, was not measured.

**Fetching only what is lacking.** The node's disk is still never trusted to be current, and it still joins under a new identity. But a verified database
is an earlier state of the store's if its last batch is, which a checksum of its tail shows. The source then sends the later revisions and etcd's small buckets,
and the node applies them in one transaction that commits only if they verify.

| Option | Why not |
| --- | --- |
| Start on the old database, and let Raft send the rest | Raft keeps about ten seconds of entries. Past that it sends the whole file, from the leader |
| Compare pages, as rsync does | Each node's bbolt lays out the same records differently |
| Copy the old file locally, and extend the copy | It writes 2 GB to save fetching 20 MB |

**Pacing.** A fixed rate is too slow for a fast network or too fast for a capped one. The source times status requests to the joiner, which wait in the same queue as
the copy, and backs off when they take 4 ms longer than the shortest. On the capped link it settled near 19 MB/s of 25. A busy CPU looks like a queue too,
so the rate has a floor, which rises with time. The copy goes in rounds, each fetching what was written during the last.

**The second copy.** The empty disk's copy took 21 s, and the node voted only after 58. Raft notes where its log ends when a member is added. By the time the member
answered, those entries had left memory, so Raft sent the whole database without asking what the member had. That is probably part of the fleet's 44 s too.
The joiner now reports its index first, and the leader passes that to Raft as the member's acknowledgement, which it is.
Without that, `TestLongCopyIsNotFollowedByAnother` printed `a database of 10000000 bytes took 24255848 to copy`.

**Left.** A follower that is paused or cut off for over ten seconds keeps its identity, and so is sent the whole file by Raft. It takes that at the paced rate, but the
entries that follow are not paced: after a pause of 16 s, ack p99 was 85 to 189 ms for half a minute, against 76. Having it join again would be cheaper, and would give up its vote meanwhile.

## Several commits in flight

A batch used to commit if the head had not moved past its writer's last revision. With two in flight, the second would have to allow one more revision,
and a successor's fence could be that one. So each batch names its predecessor by a random term and a sequence, and etcd compares the name
(`TestDeposedWritersSecondBatchStaysOut`).

The difficulty is that a batch's key is its predecessor's revision modulo 256, which older nodes rely on, and that revision is unknown while the predecessor is in flight.

| Option | Why not |
| --- | --- |
| Keys by sequence | An older follower would silently stop reading. It needs a new format, switched on once no rollback is wanted |
| Step proposals into Raft directly, which fixes their order | A dropped proposal is then never reported, and the key is still unknown |
| **Predict the revision, compare it too, and go back N on a refusal** | Chosen. One format, which the earlier build reads |

A prediction fails only if another write comes between two batches, or two goroutines reach etcd out of order. That costs a round trip, and the bytes in flight.
Nothing else in this build writes to etcd.
