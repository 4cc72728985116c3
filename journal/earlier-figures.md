# Figures of earlier builds

The manual gave these until it was cut to current figures. Most name commits that are not in the history, so they cannot be repeated exactly. They remain the only measurements of some scenarios, and of the whole fleet.

## With HD media

In `real-storm` a worker freezes, and in `real-kill` it is killed. It carries about 2,100 of 6,000 people, whose simulated browsers send 720p simulcast from 80 ms away, with 0.2% loss. A quarter of the others have media too.
Commit 658def15† and an earlier release, c2244db, took three turns each under the former's simulator, on an otherwise idle machine that also ran the clients. Each cell lists the three runs.
To repeat one, run `lantern sim scenarios/real-storm.yaml` on 32 cores.

| Scenario | Build | Gap p50 | Gap p99 | Audio gap p99 | Speech lost p50 | Verdicts |
| --- | --- | --- | --- | --- | --- | --- |
| `real-storm` | 658def15† | **265, 270, 252** | **387, 383, 379** | **231, 214, 219** | 97, 87, 81 | Three passes |
| | Target | 210 | 320 | 200 | | |
| | c2244db | 451, 411, 411 | 10,387, 559, 549 | 432, 402, 410 | 330, 286, 312 | Failed with 2% of the CPU stolen, passed, failed |
| `real-kill` | 658def15† | **213, 213, 204** | **334, 333, 324** | **170, 163, 172** | 44, 42, 48 | Three passes |
| | Target | 140 | 260 | 135 | | |
| | c2244db | 381, 370, 367 | 10,289, 512, 497 | 350, 349, 343 | 238, 251, 223 | Failed, passed, passed |

**All six targets are missed.** After a freeze the verdict takes about 70, the successor's start 20 and the round trip 80. Most of the rest is the wait for a keyframe, which nearly every tile needs on a lossy link.
People whom the fault does not hit have a gap p99 of 220 to 260. The failed runs of c2244db had paused tiles, which count as gaps.
The journal has [each step](crash-milliseconds.md#what-is-left) and [more of each run](crash-milliseconds.md#the-final-figures).

The other scenarios with HD media were **last measured on earlier commits**: `real-stolen` on 4fbca51e†, and the rest on 1b3e54fc†. Each passed three times, and the journal has [every run](all-cores.md#every-full-size-run).

| Scenario | People hit | Gap p50 | Gap p99 |
| --- | --- | --- | --- |
| `real-galleries`: a freeze leaves the others 80 to 90% busy | 550 | 288, 291, 309 | 475, 504, 471 |
| `real-upgrade`: all workers are upgraded | 1,423 | 99, 91, 91 | 143, 138, 138 |
| `real-all-hands`: a room of 1,500 is drained | 1,500 | 81, 81, 84 | 102, 109, 132 |
| The same room's worker then freezes | 1,575 | 268, 268, 272 | 321, 308, 287 |
| `real-stolen`: workers stand still for 5% of 20 s | 1,340 | 131, 131, 142 | 208, 251, 264 |

None of these runs paused a tile or refused a join. The join p99 was 650 to 770, except in `real-stolen`, whose joins [fill its fleet](rushes.md): it had **1,012**, 848 and 686. Its median listener lost 220 to 240 of speech.

For comparison, LiveKit 1.13.5 was run on the same kind of machine, with two nodes and Redis. One node had 150 clients of its Go SDK, in rooms of five, each sending 500 kbit/s with no delay.
After a kill, the p99 time until a client had all its streams back was 5.8 to 8.8 s if its WebSocket closed at once, and 17.2 to 19.6 s if it did not. After a freeze it was 17.1 to 18.5 s.
There were three runs of each of four cases, and every client made a full rejoin.

## Recovery

`silent-storm` freezes a worker with about 2,100 of 6,000 people, and `crash-storm` kills it. Everybody has `light` media and no network delay. The builds and the method are those above.

| Scenario | Build | Gap p50 | Gap p99 | Audio gap p99 | Verdicts |
| --- | --- | --- | --- | --- | --- |
| `silent-storm` | 658def15† | 166, 159, 168 | **233, 206, 215** | 176, 163, 181 | Three passes |
| | c2244db | 305, 181, 182 | 9,830, 233, 253 | 379, 188, 184 | Failed with 8% of the CPU stolen, passed, passed |
| `crash-storm` | 658def15† | 103, 107, 94 | **150, 145, 137** | 114, 102, 100 | Three passes |
| | c2244db | 133, 111, 109 | 198, 186, 144 | 140, 144, 115 | Failed for one bystander's gap, passed, passed |

**The targets for the p99, 150 and 90, are both missed,** and the two builds' ranges of it meet. Servers and clients keep the machine nearly 80% busy, so much of the gap is queueing.
On a machine with 26 to 41% of its CPU stolen, [three more runs](baseline.md#beside-commit-658def15) of `crash-storm` were void: joins were refused, and the p99 was 314, 1,933 and 475.
On machines that lose time to a hypervisor, a pause [takes up to 230 ms longer](../docs/placement.md#verdicts), or 380 after a long stall. [browsers.md](../docs/browsers.md#gaps) has real browsers' gaps.

`make bench-recovery` plays `scenarios/bench/recovery-*.yaml`, which repeat each fault many times. **`recovery-real`, which does so with the media of `real-storm`, has never passed at full size.**
Its [last three runs](crash-milliseconds.md#many-faults-on-a-starved-machine) were void, with 19 to 33% of the CPU stolen. Two of them dropped calls, which [has been reproduced only by starving the simulated clients](bugs/1090-calls-dropped-on-a-starved-host.md).

**The rest of this section was measured before rooms had standbys.**

| One run of `scenarios/NAME.yaml` | Fault | Gap p99 | Target |
| --- | --- | --- | --- |
| `last-mile`: 80 ms away, 1% loss; five faults each | Pause; kill | 430; **430** | 460; 400 |
| `stutter` | Stops of 250 ms; of 90 ms | 136; 140 | 900 in all |
| `grey` | A thin link; some rooms cut off | 1,042; 938 | 2,000 |
| `zone-loss`: 4 workers of 12, and a gateway | Cut off from clients; paused | 948; 533 | 2,000; 600 |
| `wrong-suspicion` | 100 wrong suspicions | 60, with no packet lost and no keyframe | 100 |
| `bench/many-rooms` (two runs) | A kill of 1,510 rooms; of the same people in 151 | **220 to 228**; 158 to 167 | The same |

In half an hour on separate machines, with 1% loss and a noisy neighbour, no healthy worker was failed, but **1,502 people had a gap of 300 ms or more**
([details](quick-verdicts.md#the-half-hour)). With 60 idle workers, the store's leader exchanges 1,050 packets a second with them and a follower 400, or 24% and 11% of the first release's.

## Forwarding cost

Thousands of delivered packets for each CPU-second of lantern's worker and gateway, and of [Galene](https://galene.org) at commit 9e03b36. `make bench-galene` repeats this.
The two took turns on two cores, with their clients on three more, while the rest of the machine did other work. Each cell is **one run,** with a frame's packets sent together, and then spread at 2.5 times the bitrate.

| Shape | People | lantern | Galene | Times Galene (target 3) |
| --- | --- | --- | --- | --- |
| Meetings of 5, at 500 kbit/s | 100 | 98, 102 | 29, 23 | 3.4, 4.4 |
| | 300 | 141, 123 | 42, 38 | 3.4, 3.2 |
| The same, with one small packet a frame | 100 | 70 | 16 | 4.3 |
| | 400 | 97 | 28 | 3.5 |
| A webinar, at 1,700 kbit/s | 101 | 174, 190 | 52, 43 | 3.3, 4.4 |
| | 301 | 193, 218 | 52, 55 | 3.7, 4.0 |

A second round gave ratios of 3.7, 4.9; 3.7, 3.5; 3.9; 3.7; 3.0, 4.1; and 3.8, 3.9.
Galene's clients are built on Pion and sleep between packets, where lantern's poll. On loopback the server pays for waking them, which favours lantern. In Galene's webinars 2 to 6% of the packets never came, which may be those clients' fault.

With HD simulcast and audio, `real-storm` forwards 91, 91 and 93 thousand packets for each CPU-second, and c2244db 86, 96 and 101. By the medians that is **0.95 times the last release, where the target is 1.4.** In `real-kill`, `silent-storm`, `crash-storm` and `real-stolen` it is **0.91 to 0.94 times.** In `real-storm`, system calls and ciphers alone would allow 159,000 ([the profile](packet-cost.md)).

## Sessions and joins

`scenarios/sessions.yaml` has 15,000 people on TLS and 60 workers, without media.

| | Result | Target |
| --- | --- | --- |
| Cores for 10,000 people: gateway; workers beyond idle; generator | 0.39; **1.25**; 0.8 to 1.04 | 0.45; 0.4; 1.0 |
| Cores for an idle worker | 0.028 | |
| A gateway's memory for each session, KiB | **14.4** | 10 |
| TCP packets a second for each client | 1.58 | 1.6 |
| Acknowledgement, p50 and p99 | 11, 17 | p99 50 |
| Join, p50 and p99 | 36, 61 to 67 | 80, 400 |
| Join until media in `last-mile.yaml`, p50 | **454 to 457** | 450 |

## Lossy and narrow links

**These are the first release's figures,** each the range of three runs. Clients are 80 ms away, and a frame is usable if it can be decoded within 400 ms of capture. [networks.md](../docs/networks.md) has the mechanisms.

| Scenario | Figure | Result | Target |
| --- | --- | --- | --- |
| `lossy`: 2% each way | Video and audio frames usable, % | 99.95 to 99.99; 99.83 to 99.86 | 99 |
| `falling-downlink`: 5 to 1 Mbit/s and back | The longest gap of 32 viewers | 852 to 1,353 | 2,000 |
| | Packet rate restored within, s | 6 to 7 | 10 |

`make bench-features` times the admin API and webhooks. [The first release's figures](performance.md#admin-api-commands-messages-and-webhooks) have not been measured again.

## A tenth

Each column is the last run of a scenario in `scenarios/bench`, with 60,000 people in 4,000 rooms. The median machine of each role lost 2 to 11% of its time.
Times are in milliseconds. Bold breaks a promise or misses a target.

| | `fleet-short-tenth` | `-media` | `-growth` | `-zones` | Target |
| --- | --- | --- | --- | --- | --- |
| Result | **Failed** | Passed | Passed | Passed, on an earlier build | |
| Machines; cores of each | 64; 4 or 5 | 64; 4 or 5 | 28; 8 | 65; 5 or 6 | |
| Workers, gateways | 32, 11 | 60, 11 | 30, 11 | 30, 12 | |
| People with media | 2% | 19% by the end, and all on a worker that was chosen for a fault | 2% | 2% | |
| Changes, packets a second | 20,800, 160,000 | 5,200, 590,000 | 20,400, 144,000 | 20,700, 159,000 | |
| Ack p50 / p99, outside faults | 19 / 41 | 17 / 42 | 25 / 57 | 19 / 39 | p99 150 |
| Join p50 / p99, warm-up included | 54 / 126 | 56 / 142 | 59 / 147 | 52 / 567 | p99 1,500 |
| Gap p99: one worker killed | 130 | 145 | 113 and **388** | | 250 |
| One paused | 405 | 413 | | | 500 |
| Two killed | 151 | | | | 600 |
| A worker and the store's leader killed | 105 | | | | |
| Workers drained or upgraded | 126 | 58 and 130 | | | 200 |
| A zone cut off for 15 s: the best and the worst of its workers | | | | 382 to 1,090 | 2,000 |
| A zone loses its power: the same | | | | 301 to 1,130 | 2,000 |
| All store nodes lose their power | | | | 87 | 200 |
| Drained people, and bystanders, with a gap of 200 or more | 0; **18** | 0; 0 | 0 | 0 | 0; 0 |

- The 18 bystanders had gaps of up to 218 ms. They were on one worker that was taking rooms over, while a core of its machine lost 140 ms in a quarter of a second.
- In `-growth`, `lantern shards set` took 0.5 s.
- In `-zones` the store's nodes lost their unsynced writes, and were started again after 3 s. The store had a leader 4.0 s after its last commit, and every acknowledged change was in its logs.
- When a zone was cut off, the longest gap was 2.2 s. Somebody without a pair to her standby must first reach a gateway, and may try several of that zone's.
- **Give machines cores to spare.** With 3 or 4 cores each, some lost half of their time to their hosts for seconds, and people on those workers had gaps of up to 3 s.

## A room of 1,500

Each row is three drains of one such room, on five machines of 6 and 8 cores (`scenarios/bench/large-drain-*.yaml`). The successor ran the room 26 to 90 ms after the claim.

| Everybody gets | Packets a second | Longest gap in each drain | Packets lost |
| --- | --- | --- | --- |
| No media | 0 | 68, 70, 82 | |
| One tile | 45,000 | 196, 118, 66 | 0 |
| One talker | 75,000 | 90, 73, 154 | 0 |
| Both | 120,000 | 133, 167, **537** | 0, 0, **12,748** |

The last row is near all that those machines' network carries. A drain sends in a burst what came during its cut, so leave a worker's link a third free.

## The whole fleet

These are two runs of `scenarios/fleet-short.yaml`, and **both failed**. A run between them was cut off without a report, after the network of several client machines had jammed.
Each had 600,000 people in 40,000 rooms, 15,000 of them with media, on 312 workers, 105 gateways and three shards. They made 200,000 changes a second, and received 1.7 million packets.
Most machines for workers had three of them, and each one for gateways had three.

| | Commit b4b1fba7† | Commit ca81fc8b† | Target |
| --- | --- | --- | --- |
| Machines: store, gateways, workers, clients; cores of each | 9, 35, 104, 108; 8 | 9, 35, 100, 104; 7 | |
| Time that the median worker's machine lost to its host | 8% | 18% | |
| Ack p50 / p99, outside faults | 100 / **453** | 130 / **1,315** | p99 150 |
| Join p50 / p99, warm-up included | 596 / **10,748** | 449 / **12,222** | p99 1,500 |
| Gap p50 / p99: the busiest worker killed | 117 / **1,335** | 113 / **1,729** | p99 250 |
| The largest room's worker paused | 392 / 455 | 368 / **594** | p99 500 |
| Twelve workers killed | 77 / 524 | 113 / **723** | p99 600 |
| A worker and a store leader killed | 81 / 231 | 55 / 466 | |
| 50 workers upgraded | 49 / 153 | 94 / **1,552** | 200 |
| Drained people with a gap of 200 or more | **453** of 103,282 | **17,035** of 100,025 | 0 |
| Bystanders with such a gap, counted once for each fault | **2,365** | **5,477** | 0 |
| People with such a gap while no fault was watched | 2,178 | 2,921 | |
| Packets reported as wrong media, whose examples are all audio over 1 s late | **40,856** | **46,924** | 0 |
| Workers failed that no fault had hit | 0 | **4** | 0 |

- **The machines account for much of this.** In the second, a plain datagram between two gateways' machines waited 32 ms at the median, against 3 ms between others. An acknowledgement pays that twice.
  Of the people in its 200 largest incidents, four in five had a core of their worker's or their own machine stolen for 100 ms or more just then.
- **Joins** came at up to 30,000 a second in the warm-up, which filled the gateways' network. In the first run, the 45,000 who then joined all-hands within 20 s had a p99 of 766 ms.
- **Some was lantern's own.** Shards overfilled empty workers, and in the first run stolen time moved rooms for nothing. Both are fixed, but the fix for upgrades came after the last run.
  [Six finds are open](bugs/833-open-finds-of-the-whole-fleet.md).

## An idle fleet

`lantern sim scenarios/bench/idle-fleet.yaml` starts 300 workers, 105 gateways and 9 store nodes at once, with 300 people, on one 32-core AMD EPYC virtual machine.
By the report's `cpu_s` over its 20 s, the servers took 9.6, 9.2 and 8.9 cores in three runs in a row, which all passed: about 6.0 for the workers, 1.5 for the gateways and 1.7 for the store.

A third of the workers' share is their UDP heartbeats, and a quarter is those people's media. The machine needs cores to spare: confined to 10 together with its clients, the scenario did not finish.

## Three times the size

`go test ./internal/seeded -run - -bench AWholeFleet -benchtime 1x -v` plays a shard's leader in virtual time, with models of its workers and gateways. One shard holds every room,
and people are head counts who make no changes. Each row covers 3 s, and counts both directions, without the leader's own heartbeats. Work is the leader's time, in one run on a shared AMD EPYC machine.

| | 300 workers, 105 gateways, 600,000 people | 1,000 workers, 350 gateways, 2 million people |
| --- | --- | --- |
| Calm: messages; work | 8,100; 0.5 s | 27,100; 1.4 s |
| A new leader: messages; work | 9,700; 0.8 s | 32,300; 2.8 s |
| A lost zone: claims; messages; work | 13,200; 79,600; 0.8 s | 44,800; 281,300; 3.2 s |
| Its claims, as sent to all gateways | 40 MiB | 449 MiB |

All of that grows in proportion to the fleet but the last row, since every gateway is told of every room's owner. Have a shard for each 100 workers, which keeps each leader's part of it to 45 MiB at the larger size.
