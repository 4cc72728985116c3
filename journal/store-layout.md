# Room logs in etcd

This was written while the store embedded etcd. [store-engine.md](store-engine.md) says what has changed since.

## The problem

40,000 ordered logs take 200,000 changes a second, each acknowledged within 50 ms at p99, after a
majority has it on disk. Every write is fenced by its room's epoch. When a worker dies, its 150 rooms
must be claimed and read back in a few milliseconds, under that same load.

## Layouts tried before building

Prototypes with filler payloads, three servers on one machine over loopback, no TLS, runs of about a
minute. An fdatasync took 0.2 ms on that disk. Times include the writers' batching.

| Layout | Changes/s | Ack p50 / p99, ms | Why not |
| --- | --- | --- | --- |
| A key for each room's batch, epochs compared in etcd | 13,000 | 16 / 75 | Misses at a fifteenth of the load. At 49,000/s one compaction outlasted its 10 s period |
| A key for each worker's batch, deleted behind snapshots | 99,000 | 15 / 60 | Keys pile up, and compaction walks them all |
| A ring of keys for each worker, overwritten | 99,000 | 17 / 35 | About four shards for the peak, with each worker tied to one |
| NATS JetStream, a subject for each worker | 197,000 | 16 / 35 | Takeover reads and failover were not tried |
| Our own state machine on the raft library | 394,000 | 7 / 14 | Fastest, but restart, catch-up and membership were all still to write |
| **One service that checks epochs in memory, and commits everything as one transaction** | 200,000 | 9 / 17 to 22 | Chosen |

etcd's cost follows transactions and keys, and hardly changes or bytes. The chosen layout makes both
few, lets any worker own any room, and leaves replication to etcd.

## The log is etcd's revision history

The prototype overwrote a ring of keys, and kept a key for each room's snapshot. A real one must also
keep history for returning clients, survive idle rooms, and stop before the ring laps its own tail. And
etcd's compaction walks every key: 56 ms for 51,000 of them, 416 ms for 223,000, with latency to match.

But etcd already is a log: it keeps every revision until told to compact. So batches are successive
writes to a few keys, and trimming is a compaction to the oldest revision still needed. There are no
deletes, no ring to outgrow, and 257 keys to walk. It would be one key, except that etcd searches a key's
revisions linearly, which would make a reload quadratic.

The fence became simpler too. We had planned to compare a fence key and a batch number. One comparison,
that nothing has been appended since the writer's last batch, does both jobs, and a fence is just an
empty batch. At first that comparison was on the key about to be overwritten. etcd loads the value of a
key that it compares, so every node read an old batch back for each new one. It is now on an empty key.
The machine was too noisy that hour to measure the gain.

Snapshots go in the same chain. A room needs the batches back to its snapshot or its oldest kept
record, and a busy room moves that point by itself. An idle one is copied forward every two minutes.
The other way, writing out every room on a schedule, would rewrite all 700 MB on each lap.

**Batches hold facts, not requests.** It is tempting to commit the raw requests and let every node check
them as it applies them. But a reload starts in the middle of the chain, and could not tell an append
that was refused from one that was taken. So the leader checks against a draft, and each operation names
the position that it follows. `TestReplayFromTheHorizon` replays random histories from every horizon.

**The table holds only what is committed.** A commit that fails leaves nothing to undo, and reads need
no versions. The price is that checking, committing and applying run in turn, not as a pipeline.

**Records stay encoded**, in one byte slice for each room, just as they appear in an `Assign`. The
collector has nothing to scan: marking a 1.5 GB heap took 12 to 19 ms. A takeover is a copy.

## Making the real one keep up

`BenchmarkPeak`: three processes, mutual TLS, 300 workers with heartbeats, 40,000 rooms, one 48-byte
entry in each message, and a 6 KB snapshot of each room every 30 s. Workers send every 5 ms, and that
wait is counted. All on one 32-core virtual machine (AMD EPYC) that other work was using throughout.

1. **The first version fell behind for good:** p50 passed 22 s within a minute. Writes reached the leader
   through a buffered channel. Once that was full, each receive woke one blocked sender, so the leader
   got slower just when it was behind. Now it takes the whole queue under one lock and wakes the senders
   once. With that, and two fewer cache misses for each append, p50 was 16 ms.
2. **The leader's goroutine was 83% busy,** a fifth of that sending acknowledgements. Those need no
   table, so they now go out while the batch is applied. It was then 59% busy.
3. **Commits went from 2 ms apart to 5.** At peak a round takes that long anyway. At 2,000 changes a second
   a leader fell from 0.69 to 0.41 cores, and a follower from 0.40 to 0.23. Takeovers skip the wait.
4. **Much of the tail comes from growth.** We suspected compaction, then the collector. A log of slow rounds showed
   no compaction in the run at all, and the slow rounds just *before* each collection, with every phase
   slow. That is when the heap reaches pages never touched, which cost 0.4 ms a megabyte here, and up to
   1.8. Going from nothing to peak in one second, the benchmark grows each node to 5 GB in a minute.
5. **Huge pages** for the heap made no difference that we could see (`BenchmarkChange`: 1,253 and 1,689 ns
   without, 1,688 and 1,625 with), so the store does not ask for them.

Every run since step 3, in order. None had the machine to itself, and the generator took four cores more.

| Length | Load average | Ack p50 / p99, ms | p99 of each window, ms |
| --- | --- | --- | --- |
| 54 s | 24 | 11 / 185 | 57, 168, 227, 50 |
| 83 s | 36 | 13 / 356 | 55, 65, 63, 681, 326, 188, 84, 43 |
| 90 s | 29 to 67 | 88 / 2,480 | 136, 752, 3,365, 3,296, 1,559, 1,439, 1,042, 1,692 |
| 89 s | 14 to 29 | 18 / 385 | 70, 96, 54, 42, 262, 489, 167, 132 |

So one shard carried 200,000 changes a second each time, with no change of leader and no false verdict,
and **missed the p99 of 50 ms each time**. Memory stops growing only after about 70 s, so these runs are
nearly all growth. In the second, the last window was within the target. In the fourth it was not, so
growth is not the whole cause, and we cannot separate the rest from the other work on the machine.

A tenth of the fleet ran for 16 minutes: 20,000 changes a second at p50 9 ms and p99 28 ms. From the second
minute on, the rooms took 71 MB and the heap's limit stayed between 354 and 371 MB. The database went from
175 MB to 193 in the next six minutes, and to 197 in the last eight.

## Finding the tail

On a machine that ran nothing else the store did worse, not better, so other work was not the cause. We timed each
round's three phases, and read etcd's histograms. One run each, and the first was the machine's first use of its memory:

| Build | Length | p99 of each window, ms | Seconds spent checking, in etcd, applying |
| --- | --- | --- | --- |
| As above | 28 s | 347 to 1,036 | 12, 15, 8 |
| Huge pages, `GOGC=30`, 1,500 Raft entries kept | 80 s | 55, 32, 82, 26, 48, 176, 416, 109 | 30, 36, 18 |
| Also flushing the database every 20 ms | 28 s | 42, 39, 30, 25, 55, 30, 36, 168 | 12, 14, 7 |

Three more variants were meant to separate the settings, but the host took the CPUs away during them, so we
cannot say what each gave. Step 5's verdict on huge pages was probably noise.

**The loop had no slack.** The three phases ran in turn and filled nearly all the time, so a short stall took long to
work off. In the first run 0.6 s of the leader's goroutine's 2 s profile went on copying and clearing memory, against 0.2 s in the second.
The stalls, and what was done about each:

| Stall | Evidence | Change |
| --- | --- | --- |
| A growing heap | Raft kept 5,000 batches, and the collector doubled that with the rooms | 2,000 entries, `GOGC=50`, huge pages |
| etcd applies nothing while it flushes its database | Mostly 4 to 8 ms at the default of 100 ms, and 2 to 4 at 20 ms | Every 25 ms |
| A compaction holds the same lock while it checksums what it drops, *and the last batch under all 256 keys* | 18 of 28 pauses took 32 to 64 ms | 32 keys at a time, and half as many compactions |
| etcd deletes old log files every 30 s, some 750 MB at once | Syncs of over 32 ms, and slow windows about 30 s apart. This one is inferred | We delete them every second |

And the leader now checks the next batch while etcd commits this one. The draft keeps the heads of the batch in
flight, so the table still holds only what is committed. Only appends and snapshots go ahead, since they change no owner.

Old against new, one run each, in turn on that machine:

| Build | p99 of each window, ms | Whole run | Heap limit at 52 s |
| --- | --- | --- | --- |
| Old, 52 s | 64, 867, 2,574, 2,190, 1,410, 1,612, 1,349 (the first was not kept) | Failed: a healthy worker lost its rooms | 3.8 GB |
| New, 83 s | 37, 34, 34, 28, 42, 342, 46, 29 | p50 12, p99 52 ms | 1.8 GB |

That still misses 50 ms. The bad window is about where compaction begins, but the two after it compact too and are within
the target, and the host was taking CPU time throughout. We have not found its cause.

## Six cores to two

A profile of the leader put 40% in Go's scheduler and 22% in system calls. Its disk was not the cause of the tail: in a run with a wait of 606 ms, no sync had
taken over 64 ms by about then. Rounds that were behind ran at hardly more than the offered rate, so any stall lasted. All runs shared the machine with
other work, so trust the cores more than the tails. One run each:

| Build | Length | Ack p50 / p99, ms | Leader's cores |
| --- | --- | --- | --- |
| As above | 79 s | 11 / 263 | 6.1 |
| The same with `GOMAXPROCS=8`, in the generator too | 25 s | 11 / 66 | 3.9 |
| Six threads, Appends and Acks coded by hand, and up to 10 ms between commits | 32 s | 14 / 47 | 3.0 |
| Also queues that reuse their space, workers' links that write every 5 ms at most, and 1,000 Raft entries kept | 30 s, twice | 16 / 52 and 16 / 49 | 2.4, 2.3 |
| Also a thread that touches heap pages ahead of need, in turn with the row above | 30 s, twice | 15 / 26 and 16 / 27 | 2.3, 2.3 |

- **Idle threads cost more than the work.** With 32, nearly every message woke one.
- **Cost follows links times commits,** not changes. Spacing commits by the number of writers adds a few milliseconds to the median in a large fleet, and nothing in a small one.
- **The tail was page faults after all.** A log of each round's phases showed the slow ones just before each collection, in every phase. Huge pages make the faults
  fewer, and each longer. We had again suspected compaction, whose pauses were all under 16 ms.
- From the third row on, the generator's collector runs a tenth as often, since real workers do not share one. That may be part of that row's gain.
- The generator batches for 5 ms and the link then paces it again, so the median is a little worse than a real worker's.

**Lost: fetching rooms into the cache ahead of their writes** (`aacdebb`). Finding a room is several dependent cache misses, so a side table let those of 64 changes
overlap. `BenchmarkChange` went from 1,088 and 1,141 ns to 898 and 943. In a real leader, checking a round went from 1,689 to 1,604 µs and applying it from 1,383 to 1,466. It was taken out.

**Two shards** on the one machine gave, in order: p99 156 and 322 ms, 113 and 96, a failure at a load average of up to 248, and 27 and 27. In the second we sampled the
machine each second, and most of the slow seconds were those with the fewest idle cores.

**The half hour** is in [fleet.md](fleet.md#the-stores-half-hour). In the starved run the leader alone found five healthy workers silent. A link that the leader leaves
unread was excused only once it had carried a heartbeat, and a worker may repeat its whole backlog on a new link first. That is fixed
(`TestWorkerLeftUnreadOnANewLinkIsNotLost`). It fits the logs, but we did not repeat the run to show that it was the cause.

## What would come next

On separate machines the network was the limit: a commit took 22 ms with syncs of 2, at 125 bytes a change to each follower. Compressing batches might help.
The benchmark's payloads are zeros and spaces, so it cannot say by how much, and we did not try. A longer pace on the workers' links would cut packets.

A leader elected while it lags the log needs longer than the watchdog's 400 ms to catch up, so in the starved run the lead went round for a few seconds at a time.
