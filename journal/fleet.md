# Making a fleet affordable, and what large runs broke

The first runs on separate machines stopped at 300,000 people, with every machine full and no run passing.
This is what they showed, and what was done. Their figures are [below](#the-runs-of-commit-a2e3fce), and [docs/scale.md](../docs/scale.md) has the current ones.

## Where an idle session's CPU went

We expected the changes to be the cost: 33,000 a second for each 100,000 people, each an `Append` of its own.
They were not. These are CPU-seconds in 14 s of `scale-sessions` without its faults (24,000 people, no media), one run each:

| | Workers | Gateways | Store | Clients |
| --- | --- | --- | --- | --- |
| Before | 62.0 | 59.8 | 23.1 | 70.4 |
| With the first three changes below | 35.8 | 52.7 | 17.2 | 66.4 |

The store's own code was being made cheaper at the same time, so its column is not ours alone.

- **Half of a worker's profile was one loop.** A slot that waits for a keyframe was looked at on every 10 ms tick, for
  as long as it waited. A camera that is published and sends nothing made that for ever, for every viewer. We had taken
  it for the simulator's problem, but a stalled camera in a webinar does the same. A track that has been silent for a
  second is now looked at four times a second, and a room skips its members until one is due.
- **Writes to the store are 5 ms apart.** A batched message was the plan. It was not needed: the link already sends all that
  is queued in one write, and at 700 changes a second nothing was ever queued. The median acknowledgement went from
  6.8 to 9.2 ms, and the p99 stayed at 15.
- **An idle client skips its ping** if the gateway has said anything in the last second. Pinging every 5 s would have saved
  far more, and so would asking the worker over UDP. Both make a silent gateway take longer to notice, so neither was done.
- **The rest is the waking of threads.** Go's scheduler was 45% of a gateway's profile and over half of a generator's. With
  18,600 people a gateway took 22.1 CPU-seconds in 8 s with 32 threads, and 11.0 with two, though with two its p99 rose from 14 to 72 ms.
  Generators took 30.5, 24.1 with two threads and 16.9 with one. They now keep to their share of a crowded host. A gateway that
  polled its sockets on a tick, as a forwarding loop does, might halve its cost. That was not built.

## The crowd that was not one

News for a crowd waits, so that a room costs about 10,000 writes a second ([gateway.md](gateway.md#fan-out)). But each gateway
judged the crowd by its own share. Every benchmark had one or two gateways. With seven, the machine that played a room of 1,500
went from 63,000 packets a second to 116,000 while it filled, and with 47 no share would have counted as a crowd at all.
The worker now sends the room's size with the news.

## A network that is full

The lent machines' traffic went through a tunnel with one thread, which filled at 120,000 to 200,000 packets a second, queued for
seconds and then dropped. Two runs went past that, and neither came back by itself. In one, a client machine had
40,000 closed connections: each client took the delay for a silent gateway, left after 300 ms, and added a dial and a resume to the
queue. The Go client now gives the next gateway twice as long, up to 1.2 s. The run was not repeated with that change, so it is
not shown to be a cure, and the browser SDK does not have it.

## A rush of joins

111,000 joins in 10 s, with a core for each worker, had three healthy workers declared failed. Go runs goroutines in order of arrival,
so a heartbeat waits behind every handshake that is ready.

| Option | |
| --- | --- |
| A fixed rate of handshakes | Right for one speed of machine only |
| A bound on handshakes in progress | Most of that time is round trips, so a few slow clients would hold everybody up |
| Refuse the excess with a hint to retry | Everybody comes back together, and a join that would have waited 200 ms is told no |
| **Handshakes compute in turns, and each heartbeat lets some joins in** | Chosen. A worker too busy to beat lets nobody in. Only past 4,096 waiting is anybody refused |

A turn runs from handing pion a datagram until it asks for the next, and ends after 20 ms regardless. The same rush, with 60 workers on
72 cores, then failed nobody. On one machine the join p99 in the rush fell from 3,236 to 1,360 ms.

The three verdicts had followed one large room, which was quarantined as their killer. All three workers were heard again.
A worker that comes back now takes its death off its rooms' records. The price is that a room which only stalls its owners is never set apart.

## Workers that lose only the store

They refused changes from 750 ms until their rooms moved at 3 s. Moving sooner piles rooms on the rest in a blip, and holding
every change would break the promise to refuse within a second of an outage. The gateway already knows which of the two it is, and now says so
with each request. Its word travels with the request, and not in the keepalive, so it can never be older than the request. A held change
commits when the link returns, or is repeated to the next owner.

## Late audio, reported as wrong media

There were two causes, and the checker was right about both.

- In one run the frames were captured after the talker had stopped. A generator that woke from a stall caught up on
  its captures before it saw the task that ended them. That is fixed.
- In another they were a turn's last frames, 1.3 s on the way. Filling the tunnel reproduced that, with 67,618 reports while the
  generators were never over 22 ms late. Offering one loop well over twice what it can send gave none. So it is the network's delay.

We thought of having workers drop audio that is a second old. They cannot tell their own queue from a talker's bad uplink,
and would silence somebody who is only late. The rule stays, and a run on a full network fails it.

## Is a loop's busy share the right load?

A loop whose passes last over 1.6 ms never rests, so we feared that it reads as full long before it is, and that rooms are refused
for nothing. One loop was ramped with light media:

| Packets a second | 34,000 | 60,000 | 86,000 | 110,000 | The next 2 s |
| --- | --- | --- | --- | --- | --- |
| Load | 0.45 | 0.65 | 0.90 | 0.99 | It began to shed |

The share is close to linear, and reaches 1 just before the loop falls behind. New rooms stop at 0.85, about 80,000, which leaves the
30% that takeovers need. Nothing was changed.

## The store's half hour

The first two tries, at 200,000 changes a second, were both flat while they kept up:

| | Three machines of 8 cores, and one for all workers, at an MTU of 1,500 | One busy machine, at low priority |
| --- | --- | --- |
| Acks | The median window had a p50 of 37 ms and a p99 of 91. 20 of 174 had a p99 over 1 s, and up to 28 s | Not quoted: it was starved of CPU |
| Database | 2.0 GB at 2 minutes, and a step up with each long stall. 3.6 GB, unchanged, for the last 18 minutes | 2.6 GB, unchanged, for 19 minutes. 3.5 GB after a stall of two minutes |
| Memory, with the mapped database | 5.9 to 6.8 GB in those 18 minutes | About 5 GB, and up to 7.3 in the stall |
| What failed | The machines' software tunnels carry about 135,000 packets a second, which this load needs. The long stalls came with some 2.5 million packets dropped at the workers' machine, and workers lost their rooms | Leaders changed, and five healthy workers lost their rooms |

We guessed that an MTU of 60,000 would cure the first. It did not, because the packets are small ones: 300 links that each write every 5 ms
make 83,000 a second out of the workers' machine and 67,000 in, whatever the MTU. Its tunnel dropped packets at 16 and 18 minutes, and those are
three of the four windows over 200 ms until then. From 27 minutes it dropped some 10,000 a second, for 150 s. Links that time out are dialled again and repeat their backlog,
which probably kept it full. The mistake is to put 300 workers behind one tunnel, and the benchmark cannot yet spread them over machines.

The database file crept from 1.80 to 2.02 GB in the first 14 minutes, which looked like a leak. It then stopped, and the part in use stayed between 1.51 and 1.59 GB.

A fourth try put everything on one machine of 8 cores. It lasted, which fits the tunnel having been the cause. But it had too few cores, and only 5 of 178 windows
were within 50 ms. No run has yet shown both the half hour and the 50 ms.

## The runs of commit a2e3fce

These were the first on separate machines: virtual ones of 4 cores, and two of 8 for store nodes, at an MTU of 1,500.

All have the mix of rooms in `fleet.yaml`, with `light` media for some of them. The first is
[fleet-tenth.yaml](../scenarios/bench/fleet-tenth.yaml). The last two have media only in small rooms, so
nearly all their gaps are waits for a STUN answer.

| | A tenth | A tenth, losing machines | A fifth | Half |
| --- | --- | --- | --- | --- |
| People, rooms | 59,996, 4,000 | 59,997, 4,000 | 120,001, 8,000 | 299,899, 20,000 |
| With real media, about | 7,400 | 2,900 | 900 | 2,300 |
| Workers, gateways, shards | 30, 16, 1 | 30, 10, 1 | 60, 16, 1 | 150, 41, 2 |
| Machines for workers, gateways, store, clients | 30, 16, 3, 89 | 22, 10, 3, 22 | 15, 16, 3, 20 | 41, 41, 6, 50 |
| Measured time | 72 s | 100 s | 85 s | 120 s, with joins for the first 41 |
| Packets/s | 951,859 | 373,839 | 109,922 | 272,003 |
| Changes/s | 20,871 | 20,877 | 41,664 | 95,663; about 104,000 once all were in |
| Ack p50 / p99, faults included | 21 / 65 ms | 19 / 68 ms | 30 / 416 ms | 97 / 920 ms |
| Ack p99 on healthy workers, in the 5 s after one is killed | 38 ms | 38 ms | 72 ms | 451 ms |
| **Gap p99 in ms (people affected)** | | | | |
| The busiest worker killed | 290 (3,120) | 298 (2,904) | 584 (3,000) | 1,602 (3,322) |
| The largest room's worker paused | 600 (2,923) | 672 (2,671) | 813 (2,671) | 834 (2,838) |
| A gateway killed; only media has a gap | 89 (3,858) | 78 (6,183) | 93 (7,736) | 211 (8,167) |
| A worker and the store's leader killed | 499 (1,911) | 437 (1,919) | 938 (2,441) | 1,683 (3,005) |
| An upgrade of 6, 6, 10 and 24 workers, in two waves | 156 (11,965) | 183 (12,391) | 637 (21,311) | 854 (63,448) |
| Twelve workers killed | | | 987 (23,442) | 1,016 (22,012) |
| A worker's machine partitioned for 6 s | | 502 (2,119) | | |
| A worker's machine destroyed | | 462 (705) | | |
| **Cores, and MiB, over all processes** | | | | |
| Workers | 23.4, 4,853 | 17.7, 4,228 | 25.5, 7,963 | 63.9, 20,767 |
| Gateways | 9.5, 2,065 | 7.2, 1,810 | 12.5, 3,496 | 31.7, 9,245 |
| Store | 2.1, 1,264 | 2.4, 1,421 | 2.7, 2,606 | 4.9, 8,377 |
| Clients | 46.8, 12,248 | 19.7, 8,639 | 23.6, 18,497 | 56.7, 41,666 |
| **Violations** | | | | |
| `bystander_hit` | 1 | 91 | 50 | 224 |
| `slow_drain` | 0 | 1 | 5,450 | 25,241 |
| `needless_move` | 0 | 0 | 3 | 6 |
| `refused_with_quorum` | 0 | 0 | 0 | 421 |
| `wrong_media` | 0 | 0 | 0 | 26,059 |
| **Result** | **Void** | **Failed** | **Failed** | **Void** |

None lost or reordered a change, reused an index or dropped a call, and every fault's p99 was within 2 s. **But none passed,**
and only the tenths come near the target of 50 ms for acknowledgements.

- **A tenth.** One viewer had a gap of 295 ms, while its generator stalled for 107. With fewer machines, bystanders
  had gaps of up to 218 ms after the kill, and the generators were not to blame for those examined.
- **A fifth.** The warm-up let 111,000 people in within about 10 s, with four workers on each 4-core machine. Three healthy
  workers were silent for over 300 ms and were declared failed, and a room of 911 was set apart as one that kills its owners.
  **Thirty viewers were left without some video, for up to 48 s.** The two rooms examined had lost packets in that
  rush. The likely cause is the checker, which forgot a frame that was repaired over 2 s late. Stalling a generator
  reproduced the symptom, and [no longer does](bandwidth.md#video-that-never-came-back).
- **Half.** The machines were the limit: the median one was 94% busy, and generators stalled for up to 15 s. The
  `wrong_media` all came before the first fault, and its ten recorded examples are audio that arrived 1.3 s late.
  The rest were not examined. The whole fleet needs well over twice these 138 machines.

There were two more runs. A first tenth ended without a report, because its machine was destroyed after the
measured time. A first fifth was void, with generators stalled for up to 7 s. It had 1,903 `wrong_media` (the examples are late audio), a kill with a
gap p99 of 3,514 ms, 6,659 `slow_drain`, 186 `bystander_hit`, 2 `needless_move` and a viewer without video for 71 s.
The fifth above repeats it with two gateways fewer, and without the two machines that had lost most time to their hosts.

## The second round

Commit `6d8ac59` had seven runs, all of them in [the record below](#on-separate-machines). The same tenth that had been void on 138 machines passed on 81.
Workers took 11.7 cores where they had taken 23.4, and a kill's gap p99 went from 290 to 187 ms. The machines were quieter too, so not all of that is the code's:
no generator was over 48 ms late. Each machine logged its busy and stolen time, packets and drops every second, and the causes below come from that.

- **The report could not say what acks took outside faults,** which is what the target is about. It now has `calm_ack_ms`.
- **A fifth on the tenth's machines** had two generators on each client machine, and two workers on each of theirs. With one of each, 916 violations became one.
  The gap of 235 ms that remained looks like one TCP retransmission, but its worker's machine logged no burst of drops, and we have no capture. We did not run it again.
- **Sixteen gateways for a third** was our mistake. We counted 5 packets a second for an idle client, as on loopback, and so 63,000 for a gateway. They averaged 80,000 and reached 172,000.
  One that had 12,500 clients by rights was killed with 19,938, so clients were moving between them. The Go client's longer patience with the next gateway
  is thus **no cure for a tier that is full**: acks stayed slow for the whole run, and media flowed on. A gateway that sheds load before it is slow was not built.
- **20,000 clients on one gateway** took a trick, since clients spread evenly: the other seven are dead while they arrive. It carried up to 162,000 packets a second.
- **A worker's tunnel carried 195,000 packets a second** without loss while 3,000 people had audio, yet others dropped thousands in seconds that had 90,000. So bursts matter more than rates.
- **Reading every log back at once** overran the store machines' tunnels after the first fifth and after the third, and the leader handed over. That is after measured time,
  but a tool that reads all rooms of a live fleet should pace itself.
- **A pass says nothing of gaps between faults.** `fleet-tenth-losses` exited 0 with a longest gap of 2,665 ms. Read `gap_ms` as well.

## The record up to the first release

This was docs/scale.md at the first release, and speaks as of then.

lantern is designed for 40,000 rooms, 600,000 people, 300 workers and 200,000 changes a second.
**That whole load has not been run, because enough machines could not be had.** At the density of the runs below it needs about 700 machines of 4 cores.

- **A tenth, 60,000 people, kept every promise** in three runs, through lost workers, gateways, store nodes and machines.
- **A fifth failed twice:** with 916 gaps over the limit of 200 ms, and then, on more machines, with one.
- **A third overloaded its gateways,** and took up to 4.9 s at p99 to recover from a fault.

No run lost or reordered a change, reused an index or dropped a call.

### On separate machines

Unless a section says otherwise, these were AMD EPYC virtual machines of 4 cores at an MTU of 1,500, running commit `6d8ac59`. They shared
their hosts with other tenants, and their speeds differed by a factor of up to 1.9. Traffic went through software
tunnels, which carry 120,000 to 200,000 packets a second for each machine, and drop some in bursts. The cores below leave the tunnels out.

Each column is one run of a scenario in `scenarios/bench`, [started on every machine](#running-it), and every run of that commit is here.
All have the mix of rooms in `fleet.yaml`, and one shard on three machines. Media is `light`, and only for as many as the tunnels allow.
For everyone else a gap is the wait for the new owner's STUN answer.

#### From a tenth to a third

| | `fleet-tenth` | `fleet-fifth` | `fleet-fifth`, on more machines | `fleet-third` |
| --- | --- | --- | --- | --- |
| **Result** | **Passed** | **Failed** | **Failed** | **Failed** |
| Violations | None | 474 `slow_drain`, 442 `bystander_hit` | 1 `slow_drain` | 4 `slow_recovery`, 5,445 `slow_drain`, 37 `bystander_hit` |
| People, rooms | 59,996, 4,000 | 120,002, 8,000 | 120,002, 8,000 | 200,073, 13,334 |
| With real media | 7,359 | 7,353 | 7,353 | 9,351 |
| Workers, gateways | 30, 16 | 60, 16 | 60, 16 | 100, 16 |
| Machines for workers, gateways, clients | 30, 16, 32 | 30, 16, 32 | 60, 16, 64 | 60, 16, 64 |
| Measured time | 72 s | 85 s | 85 s | 85 s |
| Packets/s | 951,755 | 950,633 | 950,787 | 1,174,418 |
| Changes/s | 20,874 | 41,684 | 41,680 | 69,309 |
| Ack p50 / p99 outside faults, ms | 14 / 24 | 18 / 40 | 20 / 49 | 96 / 1,819 |
| Ack p99, faults included | 27 | 57 | 81 | 4,997 |
| **Gap p99 in ms (people affected)** | | | | |
| The busiest worker killed | 187 (3,152) | 219 (3,091) | 216 (3,123) | 348 (3,095) |
| The largest room's worker paused | 539 (3,031) | 549 (2,999) | 537 (3,000) | 3,473 (3,050) |
| Twelve workers killed | See below | 629 (22,630) | 450 (26,251) | 2,712 (26,793) |
| A gateway killed; only media has a gap | 69 (3,847) | 457 (7,711) | 55 (8,912) | 90 (19,938) |
| A worker and the store's leader killed | 444 (1,775) | 655 (2,081) | 708 (1,526) | 4,932 (2,315) |
| An upgrade of 6, 10, 10 and 16 workers, in two waves | 155 (11,942) | 219 (21,570) | 97 (19,112) | 698 (31,391) |
| **Cores, and MiB, over all processes** | | | | |
| Workers | 11.7, 6,646 | 18.6, 13,058 | 22.6, 13,187 | 34.2, 21,371 |
| Gateways | 8.7, 2,026 | 11.3, 3,491 | 11.2, 3,577 | 16.4, 6,906 |
| Store | 1.3, 1,365 | 1.8, 2,423 | 1.9, 2,391 | 2.3, 3,843 |
| Clients | 24.3, 10,486 | 33.9, 19,058 | 42.6, 19,646 | 64.9, 34,196 |

- **Growth.** Memory follows people in every role. A worker takes about 220 MiB and 0.3 to 0.4 cores at each size. Twice the people cost
  the same gateways 1.3 times the cores, and the store 1.4 times.
- **A fifth.** On the fewer machines, generators stalled for up to 416 ms, and tunnels dropped packets as the twelve were killed. The recorded `slow_drain`s
  are all in one room of 1,500. On more machines, one person without media waited 235 ms in the upgrade, for a reason that is not known.
- **A third.** With 12,500 clients each, the gateways' machines were about 80% busy, and their hosts withheld up to a fifth of a core's time.
  Seven gateways reached those machines' limit of 20,000 open files, the first during the warm-up. It was not repeated with more gateways.
- **Half** was run only at the older commit `a2e3fce`: 299,899 people and 150 workers on 138 machines, with media for 2,300. It was void, with the
  median machine 94% busy. Acks took 97 ms at p50 and 920 at p99, and the worst fault's gap p99 was 1,683 ms.
  [The journal](#the-runs-of-commit-a2e3fce) has its violations, and that commit's other runs, none of which passed.

#### Larger losses, and media for everyone hit

All three runs passed.

| | `fleet-tenth-losses` | `fleet-tenth-media` | `fleet-gateway` |
| --- | --- | --- | --- |
| People | 59,996 | 59,996 | 19,553 |
| With real media | 7,359 | 2,857, rising to 7,505 | 2,401 |
| Workers, gateways | 30, 16 | 90, 16 | 10, 8 |
| Machines for workers, gateways, clients | 30, 16, 32 | 30, 16, 32 | 10, 8, 20; the gateway killed had 8 cores |
| Measured time | 85 s | 60 s | 70 s, with joins until 47 |
| Changes/s | 20,870 | 15,353 | About 6,800 once all were in |
| Ack p50 / p99 outside faults, ms | 14 / 25 | 13 / 27 | 17 / 33 |

| Run | Fault | People affected | With media | Gap p50 / p99 / worst, ms |
| --- | --- | --- | --- | --- |
| `losses` | Twelve of the 30 workers killed | 23,888 | 3,095 | 135 / 297 / 603 |
| | Two workers' machines and a store follower's cut off for 7 s: one worker | 1,492 | 177 | 357 / 416 / 418 |
| | The other | 1,494 | 198 | 362 / 404 / 404 |
| | A worker's machine destroyed | 1,777 | 150 | 401 / 472 / 472 |
| `media` | The busiest worker killed | 3,000 | All, audio only | 143 / 202 / 213 |
| | A worker paused | 1,026 | 1,024; 566 with video | 362 / 400 / 402 |
| | A worker and the store's leader killed | 634 | All, with video | 339 / 370 / 375 |
| `gateway` | A gateway killed | 19,297 | 2,366 | 40 / 49 / 70 |

- A tunnel cannot carry video for 2,000 people. So the `media` run has three times the workers, and only audio in its large rooms, which therefore switch no layers.
- In the 5 s after the gateway's death, acks took 319 ms at p99 and 574 at worst.
- **The `losses` run also had gaps of up to 2,665 ms outside every fault,** where no promise is checked. The likely cause is one worker's tunnel, which
  dropped 9,759 packets in one second between two faults. In the other runs that passed, no gap was over 540 ms.

#### The store for half an hour

[The store's benchmark](#the-store-at-the-full-rate) ran at 200,000 changes a second on three machines of 8 cores, with all 300 simulated workers on a fourth,
at commit `6cb6486` and **an MTU of 60,000. It failed in its 28th minute,** and missed 50 ms in over half of the windows of 10 s before that.

| Minutes | Ack p50 / p99 of the median window, ms | Worst window's p99 | Windows within 50 ms | Database, GB | Memory with the mapped database, GB |
| --- | --- | --- | --- | --- | --- |
| 0 to 5 | 29 / 69 | 724 | 1 of 29 | 1.81 | 4.24 |
| 5 to 10 | 29 / 65 | 123 | 2 of 30 | 1.94 | 4.46 |
| 10 to 15 | 25 / 57 | 101 | 12 of 30 | 2.02 | 4.55 |
| 15 to 20 | 23 / 42 | 857 | 25 of 29 | 2.02 | 4.55 |
| 20 to 25 | 22 / 44 | 54 | 27 of 30 | 2.02 | 4.56 |
| 25 to 30 | 29 / 86 | 20,785 | 6 of 28 | 3.20 | 5.52 |

The workers' machine sent and received 150,000 packets a second, which is about all that its tunnel carries. After 27 minutes the tunnel
dropped 1.4 million packets in 150 s. The leader handed over, and 55 workers were declared failed. The last window had a p99 of 34 ms again.
[Two earlier tries](#the-stores-half-hour) failed too.

With all three nodes and the workers on **one** machine of 8 cores, and so no tunnel, it ran for the whole half hour at commit `35c7e53`.
No leader changed and no worker was declared failed. That machine was overloaded, at a load average of about 18, and **acks missed the target:** 31 ms at p50 and 379 at p99.
From the 10th minute on, a node's memory stayed near 4.8 GB, and the database file grew from 2.25 to 2.34 GB.

A stall delays snapshots, so more of the log is kept, and the file stays at the largest size that it has needed.
To drive nodes that run elsewhere, add `-store.nodes`, `-store.ops` and `-store.credentials`.

#### Power loss

Three store nodes of an older build ran on three machines. From a fourth, ten rooms each got numbered messages through the admin API, one
at a time, for 40 s. The power loss was simulated: it killed the processes without closing their connections, and dropped
the writes that they had not synced. Each node was started again 2 s later.

| Power lost on | Longest wait for an acknowledgement |
| --- | --- |
| The leader | 246 ms |
| All three, within half a second | 2,807 ms |
| All three again | 2,672 ms |

All 12,914 acknowledged messages were in the logs afterwards, once, in order and at the positions acknowledged.
The store kept its era, and no client was dropped.

### On one machine

Each of these runs has one dimension at full size, or a share of all of them. None has a real network or separate disks.
The machine was a 32-core AMD EPYC virtual machine that ran servers, clients and nothing else. Its host
had other tenants, which on average kept 1 to 6 of its cores waiting. Each figure is from one run.

#### The store at the full rate

Three nodes on one disk, 300 simulated workers, 40,000 rooms, and a 6 KB snapshot of each room every 30 s.

```sh
go test ./internal/store -run '^$' -bench Peak -benchtime 1x -v -store.for 80s
```

| Shards | Changes/s | Length | Ack p50 / p99 / worst, ms | Cores: leader, follower | Memory of a node |
| --- | --- | --- | --- | --- | --- |
| 1 | 199,700 | 80 s | 15 / 25 / 58 | 1.9, 0.8 | 3.6 GB, with a mapped database of 1.6 GB |
| 2, as two benchmarks at once | 399,400 | 76 s | 15 / 27 / 62 | 1.9, 0.7 | 3.5 GB |

Both meet the target of 50 ms at p99, in every window of 10 s, **but only while the machine has cores to spare.** Other work shared it
during these runs, and each is the better of two. As that work grew, the other run with one shard had a p99 of 71 ms. At a load average of 126 to 248,
the other with two shards had windows of up to 1,242 ms and changed leaders.

#### Many workers, and many sessions

These runs date from about commit `a2e3fce`, before takeovers got faster and workers kept a reserve of memory.

```sh
lantern sim scenarios/bench/scale-300-workers.yaml
```

| | `scale-300-workers` | `scale-600-workers` | `scale-sessions` |
| --- | --- | --- | --- |
| Workers, gateways, store nodes | 300, 4, 3 | 600, 4, 3 | 12, 3, 3 |
| People, rooms | 5,999, 1,200 | 6,000, 1,200 | 24,085, 1,601 |
| With real media | 5% of rooms, and the one worker killed alone | The same | None |
| Measured time | 30 s | 30 s | 36 s |
| Changes/s | 2,058 | 2,055 | 8,408 |
| Ack p50 / p99, faults included | 12 / 77 ms | 26 / 144 ms | 10 / 132 ms |
| Join p50 / p99, warm-up included | 103 / 621 ms | 440 / 1,978 ms | 89 / 2,236 ms |
| **Gap p99 (people affected)** | | | |
| One worker killed | 108 ms (25) | 147 ms (18) | 213 ms (2,654) |
| Twelve killed | 182 ms (241) | 106 ms (121) | |
| A gateway killed | 248 ms (1,510) | 218 ms (1,510) | None measurable without media (8,063) |
| A worker and the store's leader killed | | | 477 ms (2,145) |
| An upgrade in waves | 106 ms (501) | 287 ms (235) | 279 ms (24,364) |
| **Cores, and memory, over all processes** | | | |
| Workers | 11.4, 11,275 MiB | 16.6, 21,727 MiB | 5.2, 1,596 MiB |
| Gateways | 2.5, 402 MiB | 2.6, 482 MiB | 5.3, 840 MiB |
| Store | 3.8, 330 MiB | 4.1, 401 MiB | 1.8, 497 MiB |
| Clients | 2.3, 820 MiB | 1.8, 825 MiB | 6.5, 3,046 MiB |
| **Result** | **Void** | **Void** | **Failed** |

No run lost or reordered a change, reused an index, dropped a call or failed a healthy worker, and every
recovery was within 2 s. But none passed:

- With 300 workers the generator stalled for up to 211 ms, which accounts for all 12 `bystander_hit`s.
- With 600 it ran 140 ms late at p99. There were 145 `bystander_hit`s and 16 `slow_drain`s.
- With 24,000 sessions the generator kept up, and 2,421 people waited from 200 to 284 ms in the
  upgrade, against a limit of 200. The first of them were in the room of 1,500.

An earlier run with 300 workers and 6,000 people, on a busier machine of the same size, used 12 cores for
workers and 2.9 for the store. Killing twelve workers gave a gap p99 of 119 ms.

### Sizing, by extrapolation

This table is not a measurement. Workers and gateways are the second `fleet-fifth` multiplied out, faults and all.
The store's figures are measured, at 20,000 and at 200,000 changes a second ([store.md](../docs/store.md#measured)).
All assume 2,000 people a worker and a change every 3 s from each person.

| | 6,000 people | 60,000 | 600,000 |
| --- | --- | --- | --- |
| Workers, before spares | 3 | 30 | 300 |
| Their cores and memory, **with only 16,000 packets a second of media each** | 1.1, 0.6 GiB | 11, 6.4 GiB | 113, 64 GiB |
| Gateways, at 7,500 people each and one spare | 2 | 9 | 81 |
| Their cores and memory, before the spare | 0.6, 0.2 GiB | 5.6, 1.7 GiB | 56, 17 GiB |
| Store leader's cores and memory, on one shard | 0.4, 0.14 GB | 1.2, 0.6 GB | 1.9, 4.6 GB |
| Database | Under 0.2 GB | 0.2 GB | 2.0 GB, and 3.6 after stalls |
| Store to provide | 3 nodes of 2 cores, 2 GB | 3 nodes of 4 cores, 4 GB | 2 shards of 3 nodes of 8 cores, 8 GB |

- **More media comes on top, and is most of a worker's cost.** Divide the packets that it will send each second by the
  packets per CPU-second in [performance.md](performance.md), and leave 30% free for takeovers.
- **Two shards at full size** are advised because one leader then sends 200 Mbit/s to each follower, and handles 135,000 packets a second. The number of shards is
  fixed while they hold rooms.
- **Every store node hears every worker,** which costs it about half a core for each 300, whatever the number of shards.
- **An almost idle worker** takes 0.04 cores and about 100 MiB, of which 64 are its [reserve for takeovers](../docs/architecture.md).
- **Gateways keep a link to every worker.** The fifth had 60, so expect more than the table says with 300.
- **Leave gateways room.** Clients leave one that is slow, and their resumes load the rest. Allow far more open files than clients.

### Running it

Give each machine the same binary, scenario and credentials, and its own `--index`
([simulator.md](../docs/simulator.md#many-machines)). This is the full run, which has not been made. Its numbers of machines are a guess, and assume large ones on a real network.

```sh
lantern credentials init run-credentials
lantern sim scenarios/fleet.yaml --report report.json --credentials run-credentials --index 0 \
    --hosts=10.0.0.{1..3}=store --hosts=10.0.1.{1..10}=gateway \
    --hosts=10.0.2.{1..40}=worker --hosts=10.0.3.{1..40}=clients
```

If they cannot carry all the media, give each group `without_media: 95%`, and the faults that hit one worker `media_ahead: 5s`.

## The whole busiest hour, on 378 machines

Commit 9036f28 played `scenarios/fleet-short.yaml`: 599,895 people in 40,000 rooms, 208,000 changes a second offered, 300 workers
and then 312, 105 gateways and 3 shards. About 13,400 people had media, at 1.7 million packets a second. The machines were virtual, at an MTU of 1,500:
9 of 4 cores for the store, 105 of 3 for gateways, 104 of 4 for workers and 160 of 4 for clients. They were about 55% busy, and the generators kept up (lag p99 5 ms).

**Safety held at full size.** All 40,000 logs were read back: no change lost or reordered, no index reused, no call dropped. **Timing and availability failed.**
The second run changed two constants, to see what lies behind the first bottleneck: `writeGap` from 5 to 20 ms, and `commitEvery` from 5 to 15. Each column is one run.

| ms | As released | Fewer, larger writes | Promise or target |
| --- | --- | --- | --- |
| Ack p50 / p99, outside faults' windows | 339 / 4,325 | 83 / 3,908 | p99 50 |
| Join p50 / p99 | 420 / 9,339 | 196 / 1,892 | 80 / 400 |
| Gap p99: busiest worker killed (4,500 people) | 1,696 | 1,602 | 2,000 |
| Largest room's worker paused | **4,391** | 901 | 2,000 |
| Twelve workers killed | **2,957** | 674 | 2,000 |
| A worker and a store leader killed | **6,046**, worst 17,001 | **2,163**, worst 16,184 | 2,000 |
| 50 workers upgraded | **5,325**; 31,668 people over 200 | **1,065**; 42,624 people | Nobody over 200 |
| Refused as "no quorum", with a quorum | **1,906,853** | **1,232,290** | 0 |
| Bystanders with a gap over 200 | **981** | **581** | 0 |
| Healthy workers declared failed | **1** | **1** | 0 |
| Cores: workers, gateways, store, generators | 86, 58, 7, 157 | 92, 58, 7, 159 | |

Most people had no media, so most gaps are waits for the new owner's STUN answer.

### What broke

1. **A leader's packets follow its links, not its load.** Each had a third of the changes, yet carried up to 130,000 packets a second, which is all that these machines' networks take:
   300 workers each write every 5 ms and are answered. A follower carried 45,000. With fewer writes a leader carried 87,000, and no leader gave up until one was killed.
   (The counters see each packet inside and outside the machines' tunnel, so these are halved, and approximate.)
2. **A change of leader at peak does not settle.** In the second run the successor was elected in 0.4 s. Then the two survivors passed the lead back and forth for 16 s, each logging
   "this node leads but is not committing, so it hands over". For 8 of those seconds nothing committed while the follower took in an extra 35,000 packets a second; what they carried was not traced.
   Every new term makes every worker send its backlog again and every gateway fetch the whole directory, and the 400 ms watchdog then deposes the leader that is serving them. Reading the logs back set it off again.
3. **A restarted store node took 44 to 48 s to return,** and did so only once the changes had stopped.
4. **Shards place blind to each other.** In both runs one worker held three rooms of 1,500, one from each shard, where the mean was 1,920 people. Each leader also made about 1,000 balancing moves in three minutes.
5. **A room of 1,500 took 222 to 427 ms** from its claim until it ran. For the killed worker the claim took 51 ms, but people were told after 382 (p99 719), and ICE was done after 715 (p99 1,602).
6. **The first wave of 25 drains took 30 s.** It ended as the restarted store node came back, so it may have waited for that.
7. **A gateway carried 13 packets a second for each person** (halved likewise), twice what it does beside 8 workers. Links to 300 workers do not batch, and each has ten keepalives a second.

### The change of leader, on 132 cores

`scenarios/leader-at-peak.yaml` has one shard's changes from 22,000 people. One run each:

| Workers, gateways | Store's network | Gap p99, a worker killed with the leader | Refused | Watchdog's handovers |
| --- | --- | --- | --- | --- |
| 144, 12 | Not capped | 466 ms | 0 | 0 |
| 60, 105 | Not capped | 1,692 ms | 0 | Not kept |
| 60, 105 | 200 Mbit/s, the least that `docs/store.md` asks for | 4,456 ms | 103,511 | 4 |

In each the claim came within 360 ms. The rest is the wait for gateways to hear of it.

### A trial of the cures

A throwaway patch on 9036f28 put each suspected cure behind a switch.

**The directory is what unsettles a change of leader.** `leader-at-peak.yaml` with the store's network capped, and a worker killed with the leader:

| Switches | Gap p99, ms | Refused |
| --- | --- | --- |
| None, three runs | 2,507, 6,390, 2,933 | 436,299, 201,636, 15,481 |
| Only directories by revision, in turns with those | 756, 745, 770 | 0 |
| All | 735 | 0 |
| All but the directories | 2,605 | 14,295 |

One of the three directory runs still hit 2 bystanders. A fourth, without the cap, had 936 ms, 2 bystanders and a healthy worker failed. The gateways' machines are nearly full in this layout,
so its ack p99 of about 145 ms may not be the store's. One machine does not show the fault at all: a like scenario took 707 ms without the switch, and 647 with it.

**With all of them, every crash in the whole fleet took under 1 s.** One run, in the same layout as above. What each switch gave by itself is not known, apart from the directories.
The others: a watchdog of 3 s; any frame from the leader counts as a pulse; one write in flight for each worker, 10 ms apart, with paced resends; a budget for reads, and a simulator that spreads its own;
a paced copy and a longer Raft tail; large rooms kept apart; slower drains and balancing; client back-off; rarer keepalives, and links that gather writes for 5 ms.

| ms | As released | Trial | Promise or target |
| --- | --- | --- | --- |
| Gap p99: busiest worker killed | 1,696 | 471 | 2,000 |
| Largest room's worker paused | 4,391 | 993 | 2,000 |
| Twelve workers killed | 2,957 | 909 | 2,000 |
| A worker and a store leader killed | 6,046 | 686 | 2,000 |
| Refused as "no quorum" with a quorum; healthy workers failed | 1,906,853; 1 | 0; 0 | 0 |
| 50 workers upgraded | 5,325 | **926**; 14,693 people over 200 | Nobody over 200 |
| Bystanders with a gap over 200 | 981 | **247** | 0 |
| Ack p50 / p99 | 339 / 4,325 | **119 / 471** | p99 50 |
| Join p50 / p99 | 420 / 9,339 | **286 / 3,219** | 80 / 400 |

So it still exits 1. What is left:

- **Drains.** The 2,330 people with media stayed under 142 ms. Every violation was somebody without media, whose gap is the wait for the new owner's STUN answer while the old one would still be relaying.
  No large room had media, so that is unproven for them. Each drained room costs a TLS handshake, and the two waves took 85 s.
- **Bystanders.** Not traced. On 30 machines, two of nine runs had one burst of gaps of about 210 to 230 ms, just when a returned worker would be given rooms again. Suspect balancing.
- **Acknowledgements.** A leader has one commit in flight. In its slow turns, about five a second, that commit mostly took 25 to 85 ms. It carried 70,000 to 100,000 packets a second.
- **Heartbeats.** A follower carried 43,000 packets a second on two cores, tunnel included, and no less once the changes had stopped.
- **From claim to notice** took 280 to 360 ms on workers with a large room.
- **A restarted store node** copied 794 MB, and voted after 35 s.

### Where the CPU went

Generators took half of the processes' CPU, and the virtual machines' tunnels more than all processes together. So every packet saved makes the next run smaller.

## After the cures

[docs/scale.md](../docs/scale.md) has the last runs of each scenario. These are the others, and what was learnt.

- **`leader-at-peak` first failed,** on an earlier build and with gateway machines of 4 cores and workers' of 3: 7 `bystander_hit` and 2 `needless_move`.
  Nothing was refused. Acks took 44 ms at p50 and 127 at p99 outside faults, joins 569 and 1,385, and the gap p99 was 858 ms. The killed store node was ready 9.2 s after its restart.
- **Its second run passed,** with a later build and the two sizes swapped, so it does not show which of them helped. Acks took 40 and 111 ms, joins 345 and 950, and the gap p99 was 770.
  Workers used 12.3 cores, gateways 11.2, the store 2.1 and clients 8.3. Of the three runs after that, only the first passed.
- **The whole fleet exited 1, and its report was lost.** Only servers' logs were kept. In those of two of the three shards no healthy worker was
  declared failed, and commits took 40 to 150 ms. The upgrade's waves took 55 s.
- **A sixth refused 14 of 4.7 million changes.** The report has no reasons, but none was a violation, and in that run the checker could excuse only one kind:
  a subscription to a track whose publisher had left. The one group in which nobody leaves had none.

One run each, on a machine of 8 cores that did nothing else:

| Scenario | Result | |
| --- | --- | --- |
| `zone-cut` | Passed | Gap p99 873 ms |
| `chatty-room` | Passed | |
| `grey` | **Failed** | The congested worker healed in 1,034 ms, and a kill with the leader cut off from the gateways in 104. But 26 people, whose rooms alone could not reach their worker, waited the whole 12 s |
| `stutter` | Passed | The worker was never moved, so gaps of 311 and 156 ms recurred. The slower rules for an unsteady machine are the likely reason; it was not checked |
| `gateway-brownout` | Void | |

### Looking for the kill that takes 3.4 s

Two of 72 kills [in the benchmark](quick-verdicts.md#earlier-runs-against-the-first-release) took 3.4 s, both to the same bucket of the histogram, which suggests a timer. It did not recur in these:

- Sixteen machines of 8 cores each played 20 kills with 4,200 people, 15% of them with media. No gap came near 1 s, and the pooled p99 was 241 to 466 ms.
  Five runs passed and seven were void. Four failed on bystanders' gaps of 200 to 290 ms, with the machine full.
- Two runs of 37 kills on a shared machine passed, with a p99 of 246 and 244 ms.

## The runs of commit f93521e

Times are in milliseconds. `leader-at-peak` has its last three runs, and their median for cores and memory; the others have one.
The last column is **the first release's**, which is the only one with figures for the whole load.

| | `leader-at-peak` | `bench/fleet-sixth` | `fleet-short`, first release |
| --- | --- | --- | --- |
| **Result** | **Passed, failed, failed** | **Failed** | **Failed** |
| People, rooms | 22,000, 11,000 | 99,831, 6,666 | 599,895, 40,000 |
| Workers, gateways, shards | 60, 105, 1 | 52, 18, 3 | 312, 105, 3 |
| Machines × cores: store | 3 × 4, capped at 200 Mbit/s | 9 × 2 | 9 × 4 |
| Gateways; workers; clients | 12 × 3; 12 × 4; 12 × 3 | 18 × 3; 17 × 4; 27 × 4 | 105 × 3; 104 × 4; 160 × 4 |
| Measured time | 70 s | 135 s | 135 s |
| Packets a second | 6,900 | 284,000 | 1,700,000 |
| Changes a second | 66,600 | 34,600 | 208,000 offered |
| Refused as "no quorum", with a quorum | 0, 0, 0 | 0 | **1,906,853** |
| Ack p50 / p99 outside faults (target: p99 of 50) | 54 to 59 / **144, 288, 227** | 44 / **129** | 339 / **4,325** |
| Join p50 / p99, warm-up included (target: 80 / 400) | **353 to 406 / 1,049 to 1,114** | **107** / 310 | **420 / 9,339** |
| **Gap p99 (people affected)** | | | |
| The busiest worker killed | | 331 (2,826) | 1,696 |
| The largest room's worker paused | | 694 (1,935) | **4,391** |
| Two workers killed; twelve in the whole fleet | | 774 (4,912) | **2,957** |
| A worker and a store leader killed | 511, 774, 700 (about 370) | 511 (1,651) | **6,046** |
| A gateway killed; only media has a gap | | **229** (146) | |
| A sixth of the workers upgraded, in two waves | | **586** (15,055) | **5,325** |
| **Violations** | | | |
| Drained with a gap over 200 | | **984** | **31,668** |
| Bystanders with a gap over 200 | 0, **25, 7** | **104** | **981** |
| Gaps of 300 or more, near no fault | 0, **6, 2** | **94** | Not checked |
| Healthy workers declared failed | 0, **4**, 0 | **2** | **1** |
| **Cores, and MiB, over all processes** | | | |
| Workers | 14.2, 9,515 | 17.8, 10,570 | 86 |
| Gateways | 10.2, 4,574 | 7.6, 3,158 | 58 |
| Store | 2.1, 1,826 | 3.7, 3,564 | 7 |
| Simulated clients | 6.5, 5,116 | 20.1, 12,466 | 157 |

- Bold gaps break a promise. **Most others miss their targets** for a fleet: 250 ms for a kill, 300 for a pause, 400 for twelve workers, and 600 with a store leader.
- The first release fails `leader-at-peak`: in four runs its gap p99 is 2,507 to 6,390 ms, and it refuses 15,000 to 436,000 changes.
- From the middle of its second run, one worker machine lost 45 to 60% of its time to its host, and three others 16 to 27%. The violations that the reports list are on those.
- In the sixth, nearly all gaps near no fault are on one worker, whose host withheld 31 to 47% of its machine's time.
  The two healthy workers were declared failed when their machine stood still for about 100 ms. That run predates the rule that gives quick verdicts only on steady machines.
- A killed store node is ready 4 to 6 s after its restart.

### Draining a room of 1,500

`bench/large-drain-audio` and `bench/large-drain-video` drain it three times, with media for everyone. The three gateways' machines have 4 cores, as the store's do,
and the three workers' and the clients' have 8. Each ran once, and passed. With audio the gap p99 is 177 ms. With one `light` tile each it is 121 ms, and no packet is lost.

## Power loss

This was measured **before the first release,** and not since. Three store nodes on three machines lost their processes and their unsynced
writes, while ten rooms took numbered messages. Each node was started again 2 s later. The longest wait for an acknowledgement was 246 ms
when the leader lost power, and 2,807 ms when all three did. All 12,914 acknowledged messages were in the logs afterwards, once and in order.

## Raft directly, room subscriptions and fewer packets

### Finding out what a thousand violations were

A report kept the first ten examples of each kind, and those said nothing about the rest. It now groups gaps by second and worker, and gives each host's
busy and stolen time. The first run with it showed 161 gaps in 23 incidents, of which most coincided with a stall of a generator. Every machine was half busy,
and two thirds of that was the kernel and the tunnel. So the work went into packets and wake-ups, and not into the processes' own code.

**Stolen time can be predicted.** Two clients' machines lost 53 and 61% of their time in one run. An 8 s probe at half load, in bursts of 0.3 ms, found the same two
at 38 and 39%, and most others at 0. Since then an eighth more machines are started than are needed, and the worst are left out before the run. It is not a cure:
a machine that probed at under 9% lost 44% in the next run.

### A sixth

Each is one run of `bench/fleet-sixth` on 71 machines, and **each exited 1.**

| Commit | 2048055 | 8631023 | ff932da | f4863a7 |
| --- | --- | --- | --- | --- |
| Machines chosen | No | No | Yes | Yes |
| Most time stolen from one, % | 36 | 61 | 44 | 24 |
| Ack p50 / p99 outside faults | 41 / 140 | 30 / 138 | 31 / 96 | 27 / 64 |
| Join p50 / p99 | 100 / 307 | 79 / 496 | 77 / 188 | 72 / 184 |
| Gap p99: kill; pause; two kills; with the leader | 353; 537; 396; 598 | 582; 655; 809; 278 | 258; 503; 316; 183 | 353; 598; 316; 233 |
| Upgrade's gap p99 | 188 | 524 | 151 | 110 |
| Slow drains; bystanders; unexplained | 61; 91; 9 | 1,608; 993; 164 | 54; 0; 0 | 0; 93; 0 |
| Cores: workers, gateways, store, generators | 17.6, 7.5, 3.8, 21.1 | 15.4, 5.9, 2.8, 19.0 | 15.6, 5.9, 2.9, 18.4 | 14.3, 4.6, 2.9, 19.2 |
| TCP segments a second for each client | 4.0 | 1.8 | | 1.8 |

- The second also had a gateway's kill at 3,154 ms and 57 late audio packets, with the two bad machines.
- The third's slow drains were four restarted workers on one machine, which took 6,900 people in 1.3 s. We first guessed at cold links. Drains are now paced by host.
- In the fourth, 67 bystanders were one room whose clients shared a machine with the room of 1,500 that had just moved. That is the likely cause, but four other rooms
  there stayed under 200 ms, and 26 more bystanders are unexplained. Such a machine now plays no media.

### `leader-at-peak`, with the store's network capped

That is 22,000 people in 11,000 rooms and 66,600 changes a second, on 60 workers, 105 gateways and one shard, whose three machines were capped at 200 Mbit/s.

| Commit | Result | Gap p99 | Ack p99 | Join p99 | Why it failed |
| --- | --- | --- | --- | --- | --- |
| 66eced5 | Failed | No people on the victim | 182 | 1,544 | 9 joins refused as "no quorum" by gateways that had just started; 6 bystanders on a machine that stood still for 236 ms |
| | Passed | 288 | 135 | 1,450 | |
| | Failed | 295 | 135 | 2,007 | 20 joins refused by gateways that were behind for a moment |
| f4863a7 | Passed | 237 | 87 | 629 | |
| | Failed | 389 | 96 | 703 | One bystander, at 206 ms |
| | Passed | 402 | 114 | 528 | |
| 9ad0a36, on machines that were not chosen | Passed | 342 | 128 | Not kept | |

Both refusals were mended in between: a new gateway holds joins for 5 s, and "overloaded" needs 3 s of backlog.

### The busiest hour's media does not fit these machines

A sixth of `fleet.yaml` with TLS, media for 5% and `media_ahead` gave a room of 1,500 its media, which is about 165,000 packets a second through one tunnel.
Its worker's and its clients' machines were saturated from then on. By 125 s there were 76,000 violations of kinds that were not recorded, 3,700 moves and one healthy worker failed.
[sick-workers.md](sick-workers.md) has what changed for that.

Then the checker crashed, on a position for which two feeds and the log all differed. **That is an `order_fork`, and its cause is not proven.** The likely one is
harmless: joins had been refused for a minute, so a small room could stand empty for 30 s, lose its log and begin again at position 1, and the checker knows
only one meeting for each name. The position was 17. `full-fleet-kill` then showed such a second start for rooms that nobody had entered, which the checker now allows for. It reports any other fork without crashing, and progress lines name each kind.

### The whole fleet

[docs/scale.md](earlier-figures.md#the-whole-fleet) has the one run, of commit 9cddfb3. Beside the first release, ack p99 fell from 4,325 to 776 ms, the worst crash from 6,046 to 1,188,
refusals for "no quorum" from 1.9 million to none, gateways from 58 cores to 35, and generators from 157 to 107. Workers stayed at 89.

The sixth predicted neither of its two main failures:

- **The first 18 s.** One leader's machine had 40 to 44% of its time stolen, and the backlog fell as that did. It is a correlation. A leader that is slow keeps the lead
  on purpose, but one whose *machine* is starved should hand over. Also, at least five all-hands began on one worker, and four were moved in mid-rush.
- **Rooms of 1,500 behind 105 gateways.** From the claim, 32 to 58 ms passed until the Assign, 54 to 129 more until the room ran, and 214 to 283 until the last STUN answer.
  The logs cannot tell one loop's 1,500 checks from this network's delay on a pair of machines that has been idle. Real margin needs clients to check the successor's
  route before the old owner is cut, which is a change to the protocol.

### Power loss, on the new engine

Three store nodes on three machines lost their processes and their unsynced writes, while one client in each of ten rooms sent numbered messages, one at a time.
One node lost power once, and all three together three times in 42 s. Each was started again 2 s later. All 30,400 acknowledged messages were in the logs afterwards,
once and in order, in the same era, and nobody joined again. The longest wait for an acknowledgement was 2,649 ms.

## With standbys

Two questions were left that one machine cannot answer.

1. **What does a room of 1,500 with media lose in a drain, across a real network?** On loopback the relay and the nominations cost no time on any wire. The smallest cluster
   that answers it has five machines: one for the clients, one for the store and the gateways, and three for workers.
2. **Does a tenth of the fleet keep every promise through a real partition of a zone, and a real power loss?** Its 60,000 people take about 40 cores, and on one machine
   a kill loses no unsynced write and closes every connection.

A gap without media now ends at the first authentic SRTP or SRTCP from the new owner's own address, since a standby answers STUN before it has a room.
Each machine also logged its busy and stolen time, packets and drops every second. The causes below come from that.

### A room of 1,500

[docs/scale.md](earlier-figures.md#a-room-of-1500) has all twelve drains, of commit d70462e7† before it was rebased. Without media, behind 35 gateways, the last person had moved 68 to 82 ms after the claim.
In the whole fleet that had taken 335 to 430, behind 105. So standbys have taken signalling out of the wait, as hoped.

With media the room lost nothing in eight drains of nine. In the ninth it sent 120,000 packets a second, and its successor's machine was losing 9 to 14% of its time. The gap was 537 ms, and 12,748 packets were lost.
The room ran 35 ms after the claim and everybody had been nominated 27 ms later, so the handoff was as quick as ever. We infer that the tunnel could not work off the burst, but that run logged the wrong interface's drops.
The successor also sent each of the 1,500 an early report then, which it now sends only to those without media. That was not timed by itself.

### A tenth, three times

All runs had 65 machines: 20 for clients, and in each of three zones one for the store, four for gateways and ten for workers. The second cluster was to show what the first one's fixes had left,
and the third whether a run can pass once the simulator dates outside faults rightly and machines have cores to spare. **The third differs from the second in both code and machines, so it does not show which of them mattered.**

| | First | Second | Third |
| --- | --- | --- | --- |
| Build | b7a5d88d† | With the fixes of [702](bugs/702-a-takeover-holds-up-the-successors-calls.md) (the queue) and [703](bugs/703-when-a-partition-heals.md), and a log of long passes | Also a reading bounded by time, [701](bugs/701-four-waits-in-the-audit.md), and fewer links between gateways and workers |
| Cores: clients, store, gateways, workers | 4, 4, 3, 3 | 4, 4, 3, 4, chosen from 86 machines | 6, 6, 5, 6 |
| Time stolen: the roles' medians; the worst machine | 2 to 16%; 45% | 0 to 9%; 57% | 2 to 7%; 33% |
| **`fleet-short-tenth`** | **Failed** | **Failed** | **Passed** |
| Violations | 194 `bystander_hit`, 1 `slow_drain` | 170 `bystander_hit` | |
| Gap p99: kill; pause; two kills; with the leader; upgrade | 383; 429; 100; 245; 161 | 195; 1,888; 173; no people; 91 | 124; 432; 98; 160; 62 |
| Ack p99; join p99 | 80; 457 | 51; 179 | 48; 178 |
| Cores: workers, gateways, store, generators | 9.2, 3.0, 1.5, 10.2 | 8.9, 2.8, 1.3, 10.0 | 8.6, 2.6, 1.3, 8.8 |
| **`-zones`** | **Failed** | **Failed** | **Passed** |
| Violations | 11,647 `bystander_hit`, 7 `slow_recovery`, 2 `refused_with_quorum`, 1 `slow_first_picture` | 1,741 `acked_without_quorum`, 16 `request_unanswered`, 15 `bystander_hit` | |
| Gap p99 of all lost workers' people | 7,324 | 1,012 | 715 |
| Bystanders' longest gap at a zone's loss | 704 | 263 | 176 |
| **`-media`** | **Failed** | **Failed** | **Failed** |
| Workers; people with media; packets a second | 30; 20,408; 1,015,000 | 60; 12,187; 620,000 | 60; 12,214; 616,000 |
| `bystander_hit`; `slow_drain`; `unexplained_gap`; `slow_first_picture` | 4,089; 2,281; 8,569; 399 | 1,120; 17; 710; 12 | 658; 7; 3; 4 |
| Gap p99: kill; pause; drain; the largest room's drain | 6,128; no people; no people; 7,340 | 629; 537; 281; 139 | 85; 386; 88; 95 |

- **Most violations of `-zones` were the simulator's own.** [703](bugs/703-when-a-partition-heals.md) has both mistakes. The first run's real ones were about 200 bystanders on successors, which is 702, and two refused joins.
- **The first tenth.** 180 bystanders were on the worker that took a room of 1,500, whose clients' machine was losing 60% of its time and dropping packets. 14 were on a machine that stood still for 210 ms.
  The slow drain was a newcomer's, whose first report we take to have followed her first handshake by most of a second. The checker now ends her wait at that handshake.
- **The second tenth.** A worker restarted on a machine that was losing half of its time. It was empty, so it became the standby of a room of 1,500 and was given rooms for balance, 5 s before it was found sick.
  That room's first flight was 12,000 packets, and its tunnel dropped as many. The other 71 bystanders were on a machine that lost 210 ms.
- **The first `-media` asked too much.** Waking 2,000 people's media filled a worker's three cores before its fault came, and the store emptied it as sick. It also had 59 `wrong_media`, whose examples are audio over a second late, one `slow_recovery`, and one `call_dropped` for a tile
  that had not come back at the end. The scenario now has workers of half the size, and media in 15% of the other rooms in place of 25%.
- **The third `-media`** had no violation in its first 80 s, through a kill, a pause and a drain. In the last 10 s one client machine lost 50 to 59% of its time, and dropped 3,355 packets in the second of the longest gaps.
  Those gaps were on many workers at once, which fits, but the report does not say which machine played whom.
- **Choosing machines did not help.** We measured each one's stolen time for 15 s, and left out the worst quarter. The best client machine of all lost 88% six minutes later.
- **Stolen time moves many rooms.** The store emptied sick workers by 1,600 to 4,000 drains in each run, and kept up to four of a zone's ten workers empty. No violation was traced to such a drain,
  but the others then held 3,300 people each, and a room that has just moved has no standby for a moment. We did not try a run without that rule.
- **A store outage is a burst at the gateways.** In the first `-zones` their machines went from 10,000 to 50,000 packets a second, and dropped up to 22,000. No promise broke, and we did not trace it.

## The whole fleet, with standbys

These questions need more than one machine, since a tenth of the fleet already takes 63 cores with its network.

1. **Can machines of 8 cores carry three workers, two gateways or 6,700 clients each?** The lent network delays packets between idle pairs once it has over 256 machines, so the whole fleet should fit into that many.
   A tenth at that density answers it, on 28 machines.
2. **Does `fleet-short.yaml` keep its promises with standbys and links on demand?** Only the whole of it has three shards, 105 gateways that each use every worker, and thirty all-hands at once.
3. **What is left once the storms of moves and the collapse of the write gap are mended, and gateways have half as many machines again?** Both faults need three shards with hundreds of workers.
4. **Do rooms still move when only their clients' network is jammed?** That takes a real queue in front of both TCP and UDP, which our own machine's kernel cannot make. Eight small machines answer it.
5. **What are the whole fleet's figures once jammed clients move no rooms, and the noisiest machines play no media?** The second run ended without a report.
6. **Does a tenth still pass on 65 machines, and does it pass with media for a fifth now that stolen time moves no rooms?** It is the largest share that has ever passed.

Each machine logged its stolen time, packets and drops every second, and its servers' metrics every few seconds. From the first whole run on, each also sent 50 plain datagrams a second to two others, which shows the network's stalls apart from ours.
The report now names the hosts that played an incident's people, and counts the long gaps of the spans without faults.

### The whole fleet, three times

**All three runs failed.** [docs/scale.md](earlier-figures.md#the-whole-fleet) has the figures of the first and the third. The machines differed more than the builds, so the runs do not show what any fix gained in gaps.

| | First | Second | Third |
| --- | --- | --- | --- |
| Build | b4b1fba7†, before it was rebased | 8f186211† | ca81fc8b† |
| Machines for clients, gateways, workers; cores of each | 108, 35, 104; 8 | 90, 53, 104; 8 | 104, 35, 100; 7 |
| Time stolen: the median machine; the worst | 8%; 33% | About 8%; 53% | 13%; 49% |
| Warm-up | 45 s | 91 s | 40 s |
| `bystander_hit`; `slow_drain`; `unexplained_gap`; `slow_first_picture` | 2,365; 453; 1,450; 47 | No report | 5,477; 17,035; 1,300; 73 |
| `wrong_media`; `needless_move` | 40,856; 0 | 862,656 when it was cut off | 46,924; 4 |
| Rooms moved: for balance; stolen time; impaired; unreachable | 22,754; 9,719; 3,299; 333 | 10,624; 0; 12,199; 6,374 | 6,029; 0; 3,484; 139 |
| Silences of 200 ms in the plain datagrams | 3 | Not counted | 31 |
| What it showed | [830](bugs/830-shards-overfilled-an-empty-worker.md), [831](bugs/831-the-write-gap-collapsed.md), and [the rule on stolen time](sick-workers.md#stolen-time-alone-empties-no-worker) | [832](bugs/832-jammed-clients-blamed-their-workers.md) | The rest of 830 |

[Bug 833](bugs/833-open-finds-of-the-whole-fleet.md) lists what is still open.

- **The second layout was our mistake.** We took 18 machines from the clients to relieve the gateways. A client machine with media then passed 70,000 packets a second, which one that loses half of its time cannot.
  One stayed jammed for the last two minutes. Workers on eleven machines were failed as silent, one of them by the scenario's pause, and the upgrade waited for a minute. We ended the run 300 s after its start, before any log was read back.
- **256 machines are too few, and more have their own delays.** Their cores were a third busy, but each has one tunnel. Between two gateways' machines a datagram waited 32 ms at the median, and between two workers' 4 ms.
  That explains about 60 ms of an acknowledgement's 130. Proposal to commit took about 30. The earlier run, with a machine for each gateway, had a median of 56.
- **Choosing machines half worked.** In the first two runs, the fifth of the machines that lost most time in 12 early seconds had half or more of all later seconds with 50% stolen. So before the third we probed for 12 s,
  left out the worst eight, and gave the next 29 no media. The store, on the best nine, had no trouble. But workers' machines that had probed at under 14% then lost 18% at the median, and the rooms of 1,500 were played by the noisiest machines.
- **The plain datagrams saw fewer stalls than people did.** They cover 500 of some 30,000 pairs of machines, and a queue that grows slowly makes media late with no silence. So they show that the network stalls, and not that it is to blame for every gap.

### A tenth, four more times

| | `fleet-short-tenth` | `-growth` | `fleet-short-tenth` | `-media` |
| --- | --- | --- | --- | --- |
| Build, before it was rebased | 155bdd89† | 155bdd89† | f433b529† | f433b529† |
| Machines | 28 of 8 cores | The same | 64 of 4 or 5 cores | The same |
| Result | **Failed:** 166 `bystander_hit` | Passed | **Failed:** 18 `bystander_hit` | Passed, for the first time |
| Gap p99 of each worker's fault | 223; 541; 456; 213; 176 | 113; 388 | 130; 405; 151; 105; 126 | 145; 413; 58; 130 |
| Ack p99; join p99 | 60; 162 | 57; 147 | 41; 126 | 42; 142 |
| Rooms moved for stolen time | 0 | 0 | 0 | 0 |

- All 166 were played by one client machine, on a dozen workers at once, and the longest of those gaps began 200 ms *before* their fault. That machine lost no CPU then, so we put it down to its network.
- The 18 were on one successor, whose machine lost 46% of its time in that second, and dropped 694 datagrams at a full socket. That run had no long gap outside its faults.
- In `-growth` a second shard was added in 0.5 s while a thousand rooms began, and two workers and the first shard's leader were then killed. The checker read all 4,000 logs back from the two shards.
  Its slower kill coincided with 3,866 packets dropped at one worker's machine.
