# What a leader sends, and when

## The problem

One goroutine committed, answered every read and copied the directory, with one commit in flight. Anything large therefore
delayed everything, the leader looked stuck, and its successor was given the same work again. Four changes take that apart.

## Reads

`TestReadsOfALargeRoomDisturbNoOther` has 40 callers read a room of 10 MB each second. It printed "another room waited 1.67s
for a read, and 1.38s for an acknowledgement", "53 found the store unavailable" and "the leader changed".

A read must be fixed after a commit to be current, but it need not be encoded there. A room's snapshot and records are never
overwritten, so the commit goroutine takes two slices and goes on. Serving reads from followers was the other option. It would
spare the leader's network too, but needs a read index, and a lagging follower makes reads slow for no visible reason.

Moving the encoding is not enough: 10 MB ahead of a claim on a link of 200 Mbit/s is 400 ms. So answers go in parts of 64 KB,
only onto a link whose queue is nearly empty, at 16 MB/s for the whole shard, by turns among rooms. A second connection for bulk
would have kept the link clear but not the network card, and the budget does both.

## Directories by revision

At each new term, each of 105 gateways fetched all 11,000 rooms. With the store's network at 200 Mbit/s and a worker killed
with the leader, the gap's p99 was 2.5 to 6.4 s, and up to 436,000 changes were refused. With revisions, the first run on 39
machines had 858 ms, no refusal and no second election.

| The revision could be | Why not |
| --- | --- |
| A counter in each batch's header | A new format, which the released build could not read in a rolling upgrade |
| The position in etcd | Ties the protocol to the engine |
| **The shard's clock at the last batch that changed an owner** | Chosen: it is in every batch already, and always rises |

A cursor must match a kept revision exactly. That costs nothing, and a cursor from a log that was rolled back then gets a copy.
Copying an idle room forward is stored as a deletion and a re-creation, and must not look like one to gateways: the replay looks one
operation ahead. The list of workers is sent as a difference too, or it would be 300 addresses for each gateway at each term.

One trap: a gateway that asks twice may get two copies of one revision, and the first's last page would end the second.
Cancelling a transfer is therefore exact, with nothing sent once it has returned.

## A claim behind the backlog

In that same run the claim came at 260 ms, but people were told at 612 (p50). The successors' logs showed 160 to 547 ms from
claim to running. A new leader's first commits carry 300 ms of everybody's backlog, and each worker's `Sync` waited for two of them.

The rule that every answer follows a commit is there to stop a deposed leader from saying what is no longer true. An `Assign` or a
directory entry says only that a claim was committed, and can arrive late in any case. So those are now sent at once, and only
what a worker must give up waits. The first heartbeat also goes with the fence, not a commit later. In the next run, which had
the pipeline too, successors were running 37 to 110 ms after the claim, and people were told at 357 (p50).

## Several commits in flight

| Option | Why not |
| --- | --- |
| Apply each batch at once, and hold back the answers | A failed commit would spoil the table, and the node would load every room again |
| Let only batches of appends overlap | Every call and every verdict would first empty the pipeline |
| **Check each write against the batches in flight, and answer from the table** | Chosen |

With 50 ms between the nodes (`TestSlowCommitsOverlap`), by itself:

| In flight | Commits in a round trip | Ack p50, ms | Ack p99, ms |
| --- | --- | --- | --- |
| 1 | 0.9 | 82 | 110 |
| 3 | 2.8 | 65 | 75 |

Three things had leaned on there being one:

- A room's size was carried from batch to batch, and only the table knew what a snapshot had dropped. A room with a write
  always in flight would never have shrunk. It is now summed afresh.
- A room is copied forward from the table, so a room with a write always in flight would never have been, and the disk would
  have filled. Such a copy now lets the pipeline empty once.
- Followers reported lost workers by writing to etcd, twenty times a second for ten seconds after a failure. A batch in flight predicts
  its predecessor's revision, so each such write would have had the later batches sent again. Reports now go over links between
  the nodes, to all of them, which also takes a commit out of every verdict. While the nodes are half upgraded they do not hear each
  other's reports, and a failed worker is found by the leader alone, after 1.5 s.

A fourth place is kept for a failed worker's rooms. At first any alarm could take it, with whatever writes were waiting. But the
alarm for a closed link comes before the other nodes' reports, so the place was gone when the verdict came. With 200 ms syncs,
`TestSlowQuorumKeepsItsLeader` then printed "a worker's rooms moved after 2.43s", of which 1.4 were the wait for a place. An alarm's round in
a full pipeline now takes no requests, and commits only if it has a verdict.

## Fewer packets

This was the first attempt, on etcd. [store-acks.md](store-acks.md) has what replaced its rules.

A leader's packets followed its links: 300 workers each wrote every 5 ms, and each write was answered. The leader now names
the gap, 60 µs for each worker, so it gets about 17,000 writes a second however many there are. One write in flight for each
worker was the other option. It paces by the commit's latency, so a quick store would get the most packets.

`BenchmarkPeak` has 300 workers and 200,000 changes a second on one shard. The leader's socket writes, which are its packets to workers:

| Build | Writes a second | Leader's cores | Ack p50, ms |
| --- | --- | --- | --- |
| Released | 33,500 to 35,000 | 2.1 to 2.7 | 15 to 24 |
| All of this but the gap | 33,500 | 2.7 | 21 |
| With the gap | 19,400 to 23,600 | 1.6 to 2.3 | 20 to 51 |

So the gap buys a third fewer packets for about 5 ms at the median. The machine was busy with other work, and the p99 of these
runs says nothing: it went from 26 to 209 ms for the released build, and from 34 to 517 with the gap. Two more runs, at a load
average near 100, failed or took seconds, and are left out.

In the whole fleet, leaders on four cores were 65 to 75% busy, mostly in the kernel, sending about 20,000 packets a second. Commits took
40 to 110 ms on average, with disks that sync in 1 ms. The probe of the disk read 15 ms on leaders and 1 ms on followers, which
points to waiting for a core, though no trace was taken. So the gap now also follows the commits' time, up to twice its base: at 60 ms
it is 30, and 10,000 writes a second. That is arithmetic, and has not been measured at that size.

**Tried, and no gain:** letting only half of the threads write to links at once, so that a burst of acknowledgements could not
stand ahead of the next commit in Go's run queues. With 150 workers and the leader on two threads, 70% busy, the mean commit was 12.4, 23.0 and 12.6 ms
with it, and 17.4, 13.0 and 13.2 without. A write on loopback is several times cheaper than there, so it may yet help in the fleet.

A follower's packets are nearly all heartbeats. In a fleet of over 83 workers it now gets one in three. That cannot delay a verdict,
since a follower that hears less gives a worker up no later, and it cannot cause one, since the leader must agree. It was not measured by itself.

## Preparing a drain

A drained room commits nothing from its claim until its successor runs, and loading a room of 1,500 took 222 to 427 ms of that.
The successor now loads it first. The placer did not need a third state for a room: it takes the move as made, and the term holds
the claim back. If the owner fails meanwhile, the claim is made at once as for a crash. If the successor fails, the room stays where it is.

## Standbys

A suspect's rooms go to their likely successors in the same way, with two differences. The `Prepare` waits for no commit, since it
repeats only what is committed. And the claim waits for no answer: the leader knows how far the log went that it sent, and the link keeps
the order. The tail is then right whatever the suspect wrote meanwhile, and a successor that has lost the rest asks again.
Most suspicions are wrong, so standbys get 16 MB at once and then 2 MB/s, and a room is not sent again within 2 s.

## History last

A room of 1,500 waited 140 to 450 ms for its log to cross and be replayed, and most of that was history that only returning clients need.
An `Assign` or `Prepare` now leaves out a history of over 32 KB. The owner asks for it backwards, a page at a time, so the store keeps no
state for it and a new leader can go on from any page.

## A new leader with 40,000 rooms

It copied 155 MB for 80 gateways, in 170 to 230 ms. In `BenchmarkNewLeader` it now sends them 2 KB in all, and takes 90 ms on a machine that was
three times overcommitted. Four fifths of that is building the placer, which follows the shard's rooms and not the gateways.
