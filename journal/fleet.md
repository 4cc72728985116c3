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

Commit `6d8ac59` had seven runs, all of them in [scale.md](../docs/scale.md#on-separate-machines). The same tenth that had been void on 138 machines passed on 81.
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
