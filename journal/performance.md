# The benchmarks up to the first release

This was docs/performance.md at the first release, and speaks as of then. It lists every run, void and failed ones too.
[docs/performance.md](../docs/performance.md) has the current figures.

`make bench` reproduces lantern's figures. All are from virtual machines with 32 AMD EPYC cores, Linux
and Go 1.26, with every process and client on loopback. No real network card was measured.

## Recovery

`make bench-recovery` plays `scenarios/bench/recovery-*.yaml`, with a fault every 6 s. Each figure pools the faults of one run, in
milliseconds, and bold misses its target. A cell with two figures has a run at commit 4327437 and then one at b50cbb1; a single figure is the first.
**The second runs are slower, and so was the machine:** its host withheld up to 408 CPU-seconds in a run, and the second `light` kill run was void.
Just afterwards the two builds took turns at `crash-storm`, and were alike: 260, 388 (void) and 214 ms for the first, against 245 (void), 166 and 236.
"Shared host" is three more runs, of ten faults each, on a machine whose host had busy tenants.

One machine cannot carry a fleet of 2,000-person workers and all their clients, so there are two
workers, and **one successor takes all of a victim's rooms**. With `light` media the two use about five
cores, and each has eight loops. A real fleet spreads those rooms over many workers. A worker that wakes from a pause has no rooms, so later pauses hit everybody.
Simulated publishers force a keyframe after a crash, as the SDK makes real ones do; [browsers.md](../docs/browsers.md#gaps) has the real browsers' gaps.

| Media | Fault | People hit | Faults | Gap p99 | Worst fault's p99 | Shared host: gap p99 | Worst fault's | Target |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `light` | pause | 1,900 to 3,700 | 60 | 573, **682** | **602**, **784** | | | 600 |
| | kill | 1,900 to 2,500 | 60 | 177, **308** | 204, **367** | | | 250 |
| | its audio | | | 145, **226** | | | | 150 |
| `light`, as browsers | pause | 2,400 to 3,700 | 10 | 735 | 760 | 735, 772, 760 | **872** | 850 |
| | kill | 1,900 to 2,400 | 10 | 368 | 369 | 372, 370, 406 | 452 | 500 |
| `{kbit: 500}` | pause | 1,500 to 2,000 | 10 | 484 | 492 | 586, 578, **602** | **635** | 600 |
| | kill | 1,000 to 1,500 | 10 | 142 | 147 | 158, 153, 155 | 175 | 250 |
| | its audio | | | 90 | | 105, 110, 101 | | 150 |
| `hd` | pause | 1,000 to 1,100 | 20 | 499, 514 | **734**, 547 | 465, 443, 457 | 501 | 600 |
| | kill | 600 to 1,100 | 20 | 172, **261** | **435**, **286** | 156, 152, 202 | 233 | 250 |
| | its audio | | | 116, 122 | | 100, 121, 99 | | 150 |
| With a room of 1,500 | pause | 2,200 to 3,300 | 20 | **675**, **639** | **675**, **647** | 539, 578, 555 | **602** | 600 |
| | kill | 2,200 | 20 | 205, 245 | 206, 246 | 214, 238, 206 | 241 | 250 |
| | its audio | | | **173**, **178** | | **169**, **178**, **163** | | 150 |

| Drain | People moved | Drains | Gap p99.9 (target 100) | Packets lost (target 0) | Shared host: gap p99.9 | Packets lost |
| --- | --- | --- | --- | --- | --- | --- |
| `light` | 1,900 to 3,400 | 60 | 80, 91 | 0, 0 | | |
| `light`, as browsers | 3,400 to 3,700 | 9 | 72 | 0 | 73, **152**, 88 | **3**, **5**, **4** |
| `{kbit: 500}` | 2,000 | 9 | 70 | 0 | 70, 70, 71 | 0, 0, 0 |
| `hd` | 1,100 | 18 | 91, **105** | 0, 0 | **161**, 86, **143** | **3**, 0, 0 |
| With a room of 1,500 | 3,300 | 18 | **113**, **130** | 0, 0 | **413**, **105**, **112** | **2,057**, 0, 0 |
| `hd` and a room of 1,500, with no switches | 1,500 to 2,000 | 10 | 74 | 0 | | |

- Only the last drain has no layer switches to make keyframes, and it had none at all.
- The shared host's runs are of commit 35c7e53 for kills and pauses with `hd` and the room of 1,500, and otherwise of the same servers as 4327437.
  Three were void, as their generators stalled: the last two as browsers, and the first with drains of the room of 1,500.
- Commit 4327437 did not yet [fetch a lost first keyframe](keyframes.md#the-forced-keyframe-can-be-lost), which is its tail with `hd`.

Where the time goes with `light` media, as the median time since the fault:

| | The store's claim | The client is told | ICE answered | First usable frame |
| --- | --- | --- | --- | --- |
| Kill | 12, 21 | 52, 76 | 59, 88 | 73, 107 |
| Pause | 300, 301 | 371, 384 | 379, 392 | 395, 412 |

Bystanders, all of whom are on the successor, at the 99th percentile:

| | No fault | Kill | Pause | Drain | Target |
| --- | --- | --- | --- | --- | --- |
| Gap | 58 | 65, **121** | 68, **81** | 62, 74 | 20 over no fault |
| Change acknowledged | 14 | 38, **76** | 18, 22 | 17, 25 | 50 |
| Join | 51 | 94, 201 | 78, 98 | 46, 65 | 400 |

**No healthy worker was declared failed in 30 minutes** of the `light` load: `make bench-soak`, at commit 5f28c87, with other tests on the machine.

**Targets missed.** In the first runs they were nearly all those of the worker with a room of 1,500: a pause by 75 ms, audio after a kill by 23, and a drain by 13.
Loading that room takes 30 to 80 ms and more, which [grows with its log](takeover.md#a-room-of-1500). **The margins are thin.** With the machine about 20% slower,
`light` missed too: a pause by 82 ms and a kill by 58.

### Recovery against the baseline

The scenarios with three workers and 6,000 people, whose one fault hits about 2,100. They keep over 20 cores busy. The baseline, commit 48e3c00, and
commit 50811c5 took turns on the shared host. A figure in brackets is from a void run.

| Gap p99 | Baseline | 50811c5 | On the first machine |
| --- | --- | --- | --- |
| `silent-storm` | (1,389), 482, 518 | (507), 519, 524 | 455, 427, 516 |
| `crash-storm` | (981), 217, (255) | 184, (283), 143 | 177, 147, 137, 270 |
| Its audio | (286), 121, (166) | 111, (192), 98 | 119, 107, 93, 200 |
| `drain`: longest gap | 102, 103, 99 | 45, 50, 43 | |

The last figure of each cell on the right is from the slow spell, in which that `crash-storm` was void.
A kill and a drain are faster than at the baseline. A pause is not measurably so: 300 ms of it is the wait for heartbeats.
The baseline's last `silent-storm` failed, with one `bystander_hit`.

## Forwarding cost

`make bench-cost` runs the scenarios below, each once. The measure is thousands of verified packets
that subscribers received, for each CPU-second of worker and gateway together. That includes the
kernel's delivery over loopback. These are one run at commit 4327437, on a machine that did nothing else.

| Scenario | People | Each sender's frames, 30 a second | Packets a second | Thousands a CPU-second | Bare loop | Delay p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `shape-meetings` | 60 rooms of 5, all sending | about 2,100 bytes, in 2 or 3 packets | 81,000 | 130 | 202 | 3.5 |
| `shape-small-packets` | 80 rooms of 5, all sending | about 200 bytes | 48,000 | 90 | 240 | 3.4 |
| `shape-webinar` | 1 sender, 300 viewers | about 7,100 bytes, in 5 to 8 packets | 60,000 | 205 | 489 | 9.8 |
| `crash-storm` | 450 rooms on 3 workers, one of which is killed | small simulcast layers, and audio | 765,000 | 82 | | 8.7 |

The shapes delivered every packet, and the store took another 0.13 to 0.15 of a core. The bare loop, `BenchmarkBareLoop`, only encrypts and sends.
**These figures depend on the machine,** so compare only what ran in turns. On another, commit 35c7e53 made 160 to 179, 107 to 134 and 247 to 271 in three runs.
Its medians were within 5% of those of commit 9bd4994, which is the one compared below.

A frame's packets are sent together. A browser paces them, which makes shorter trains and costs more.

### Against a peer, and the limit

The peer is [Galene](https://galene.org) at commit 9e03b36, with Pion clients that sent the same frames. It,
lantern at commit 9bd4994 and the bare loop took turns,
the three shapes side by side. They had priority on a shared machine, at a load average of 14 to 61. Every run is listed.

| | Meetings | Small packets | Webinar |
| --- | --- | --- | --- |
| **lantern** | 176, 177, 193 | 126, 130, 142 | 291, 288, 310 |
| Galene, pinned to 2 cores | 62, 63, 62 | 35, 37, 37 | 79, 81, 93 |
| Galene, `GOMAXPROCS=3`, in other turns | 45, 47, 50 | 26, 28, 30 | 66, 67, 65 |
| Bare loop | 322, 379, 364 | 272, 255, 293 | 589, 575, 620 |
| **lantern over Galene's better setting**, medians (target 3) | **2.85** | 3.6 | 3.6 |
| lantern over the bare loop | 49% | 48% | 49% |
| Delay p99 in ms: lantern (targets 5, 5 and 15) | 3.4 | 3.3-3.4 | 7.8-8.3 |
| Galene, pinned | 36-71 | 24-79 | 17-23 |
| Galene, `GOMAXPROCS=3` | 4-11 | 6-17 | 18-25 |
| Delivered: lantern | 100% | 100% | 100% |
| Galene | 100% | 100% | 98.3-98.7% |
| MiB for each participant: lantern | 0.33-0.36 | 0.11-0.12 | 0.11-0.12 |
| Galene, pinned | 1.62-1.79 | 1.36-1.50 | 0.33-0.34 |
| **lantern's share of that** (target 25%) | 21% | 8% | **35%** |
| MiB in all: lantern | 229-234 | 172-173 | 162-165 |
| Galene, pinned | 500-552 | 558-613 | 113-114 |

- Galene is cheapest when it is short of cores and so runs late. Its delay includes its clients' own
  stacks, and lantern's ends at the receiving socket. Its clients also sleep between packets, and waking them is charged to it.
- In each of Galene's webinars 4 or 5 viewers never got a stream. That is all of its loss, and may be our clients' fault.
- Memory for each participant is resident size less the idle processes': 13 MiB for Galene, and 129 for worker and
  gateway, of which 64 is the worker's reserve for a takeover. Commit b06cfc0 has since taken 18 MiB off the meetings.
- LiveKit was not in this comparison. An earlier survey on that machine, with frames of one size, had as its best runs
  60 for LiveKit 1.13.5 in meetings, and 43 and 101 for Galene in the other two. lantern's medians are 2.9, 3.0 and 2.9 times those.

**Targets missed.**

- *Three times the peer* is missed by 5% in meetings, and by 4% in the webinar if Galene's best earlier run is the bar.
  A viewer in a small room gets one frame at a time, so each is its own trip through the kernel, and sending is
  two thirds of the worker's time. Fuller loops and a longer hold gained 3% and 1%, but each brings p99 close to 5 ms.
- *A quarter of the peer's memory* is missed in the webinar, by 10 points. Some of the 35 MiB is what Go keeps
  for each of 32 cores: with `GOMAXPROCS=3` lantern takes 0.08 to 0.09 MiB each, or 26%. With 1,500 viewers an earlier build took 0.07.

### Against the baseline

The baseline, commit 48e3c00, and commit 9bd4994 ran on a machine of their own, with an older EPYC and Linux 6.18.
Both builds played all three shapes *at the same time*, which lowers every figure, and then took turns at `crash-storm`.

| | Baseline | Now | Baseline's forwarding p99, ms | Now |
| --- | --- | --- | --- | --- |
| Meetings | 115, 125, 118 | 131, 143, 134 | 14.8, 5.4, 5.9 | **5.5**, 4.0, 4.2 |
| Small packets | 76, 82, 77 | 96, 101, 95 | 6.5, 6.2, 6.2 | 4.2, 3.9, 3.9 |
| Webinar | 194, 191, 184 | 212, 234, 217 | 12.4, 12.0, 12.8 | 14.1, 11.1, 12.2 |
| `crash-storm` | 74, 74, 74 | 80, 80, 78 | 22, 15, 167 | 16, 33, 107 |

The shapes delivered every packet, and `crash-storm` 99.7 to 99.9%, with the kill. It keeps over 20 cores busy, and its delay
varies widely. The host withheld much CPU in its third round; that run and all of the baseline's ended without the simulator's OK.
Its workers' memory fell from 1,374-1,530 MiB to 1,232-1,258, with their reserves.

[journal/data-plane.md](data-plane.md) has the profiles, and what else was tried.

### One room on many cores

`scenarios/bench/loops-*.yaml` put 1,500 people in one room on one worker, and give each of them a
500 kbit/s tile for every loop. Every packet was delivered. Each is one run, at commit 4327437.

| Loops | Packets a second | Thousands for each CPU-second | Forwarding p99, ms |
| --- | --- | --- | --- |
| 1 | 101,000 | 167 | 20 |
| 2 | 203,000 | 183 | 21 |
| 4 | 408,000 | 177 | 23 |
| 8 | 814,000 | 192 | 17 |

Eight loops carry eight times the load at 115% of one loop's efficiency, against a target of 80%. The loops were a little
over half busy, so this is not their limit. The delay is mostly the time that a loop takes to send a frame to all of its viewers.

## Lossy and narrow links

[networks.md](../docs/networks.md) explains what a worker does on such links. These figures are from commit e90afb1, on a *busy*
machine, and each cell lists three runs. Simulated clients are 80 ms from the worker, with 5 ms of jitter, and loss applies each way on both legs. A frame
is usable if it can be decoded within 400 ms of capture. Run a scenario with `lantern sim scenarios/NAME.yaml --report report.json`.

| Scenario | Figure | Result | Target |
| --- | --- | --- | --- |
| `lossy`: 2% loss | Video frames usable, % | 99.97, 99.99, 99.97 | 99 |
| | The same, switching layers every 5 s | 99.97, 99.95, 99.97 | 99 |
| | Audio frames usable | 99.83, 99.86, 99.86 | 99 |
| `last-mile`: 1% loss | Gap p99 for a kill, ms | 467, 467, 501 | 1,000 |
| | Gap p99 for a pause | 698, 826, 998 | 1,000 |
| `falling-downlink`: 5 to 1 Mbit/s and back | Each viewer's longest gap, p50, ms | 235, 245, 279 | |
| | The worst of 32 viewers | 852, 1,121, 1,353 | 2,000 |
| | Packet rate restored within, s | 6, 6, 7 | 10 |

A fault in `last-mile` hits 54 to 77 people, so its p99 is the worst of them, and **a pause has little margin**. Eight more runs, four of
them void for the generator's lag, gave 434 to 737 ms for the kill and 695 to 903 for the pause.

Real browsers, watching a Chromium publisher's 720p camera through the same fall, behind a 200 ms queue: `make -C sdk/js measure ONLY='behind a'`.
Video has settled once it is on the 360p layer, and has had its last freeze of 200 ms that a viewer on a clean link did not share.

| Browser, round trip | Audio packets lost | Audio concealed, ms | Video settled, s (target 2) | Back at 720p, s (target 10) |
| --- | --- | --- | --- | --- |
| Chromium, none | 0, 0, 0 | 0, 36, 12 | **8.2**, 0.5, 0.4 | 2.7, 1.9, 1.7 |
| Chromium, 80 ms | 0, 0, 0 | 73, 91, 139 | 1.7, 1.1, 1.0 | 3.5, 2.6, 1.3 |
| Firefox, none | 0, 0, 0 | 0, 91, 30 | 1.8, 0.5, 0.5 | 1.0, 1.3, 5.0 |
| Firefox, 80 ms | 0, 0, 0 | 0, 67, 91 | **2.1**, 0.9, 0.8 | 3.1, 3.3, 3.5 |

- **Audio loses nothing, but is not untouched.** The queue delays it once, as the link falls, and the browser conceals that step.
- In the first run the publishers were short of CPU, and froze up to 10 times for the clean viewer too. Such a publisher sends less, and may not fill the link until later.
- In 32 earlier falls without the clean viewer, no audio packet was lost and at most 170 ms were concealed. Eight of them had CPU enough, and settled
  within 0.9 s. Most of the others had freezes later on.

The forwarder in virtual time, with three tiles and three talkers at 80 ms: `go test -v -run DownlinkFalls ./internal/media`,
with `seeds` raised to 40, which makes 80 falls. Three tiles fill the queue before any feedback can return, and 22 falls dropped
an audio packet or two. In one, a small tile also froze briefly after 10 s.

| | Least | Median | Most |
| --- | --- | --- | --- |
| Last freeze or layer change in the fall | 0.81 s | 1.02 s | 1.65 s |
| Longest wait between audio packets in the fall | 85 ms | 111 ms | 140 ms |
| Chosen layers back | 2.0 s | 4.3 s | 6.4 s |

With as many seeds, two more tests there exceed their own bounds now and then. Behind a 2 s queue, 2 falls of 160 held audio up for
560 and 600 ms, and one took 2.2 s to settle. At 1% loss, lips were out of step for 220 to 300 ms after 5 of 160 switches and handoffs.

## Joins

From starting to connect until the first usable media, in milliseconds, as the range over the runs of `make bench-cost` and the storms above, before
the slow spell; in it, `crash-storm` had up to 71 and 445. People arrive at 400 a second, or 150 in the burst. Loopback has no round trip, so a real network adds several.

| | p50 | p99 | Baseline's p50 | Baseline's p99 | Target |
| --- | --- | --- | --- | --- | --- |
| The three shapes | 29-31 | 65-76 | 32-55 | 92-150 | 80 and 400 |
| `crash-storm` | 38-46 | 81-135 | 39-47 | 139-397 | 80 and 400 |
| 1,500 people into one room in 10 s (`all-hands`) | 35 | 60 | | | p99 of 1,000 |
| 1,500 into one room on one loop | 38 | 145 | | | p99 of 1,000 |

The baseline's are from three or four runs on another machine.

## Admin API, commands, messages and webhooks

`make bench-features` times these on three store nodes, a gateway and eight workers, without media. Figures are
milliseconds, the median of three runs of five. A command takes about 40 ms to start.

| Rooms in the cluster | 4,000 | 40,000 |
| --- | --- | --- |
| `GET /v1/rooms` | 39 | 320 |
| `lantern rooms` | 117 | 645 |
| `GET /v1/status` | 6 | 6 |
| `lantern workers` | 45 | 45 |
| `lantern token` | 41 | 40 |
| Make a room (1,800 a second, for 32 callers) | 12 | 12 |
| Set a room's metadata | 15 | 15 |

| People in the room | 150 | 1,500 |
| --- | --- | --- |
| `GET` the room; `lantern rooms show` | 6; 45 | 19; 73 |
| `GET` its log; `lantern rooms log` | 6; 52 | 32; 115 |
| Set a participant's attributes over HTTP | 16 | 22 |
| An app message, until everybody has it: over HTTP; from a client | 26; 23 | 134; 160 |
| From the start of a join until its webhook arrives | 7 | 11 |

Listings are not paged. A message to a crowd waits on purpose, for
[up to 150 ms](../docs/limits.md#connections), so that each client gets many events in one write.
