# How near a packet's cost is to its roofline

## The problem

The target was 1.4 times commit c2244db's packets for each CPU-second in `real-storm.yaml`. The figure counts workers and gateways. After [all-cores.md](all-cores.md#the-cost-of-a-packet) it was 0.97 times.
This is a third search for the difference. **It found 2%, and the target stays missed.**

## The roofline

We profiled all of a full-size run of commit a3f63ca3† on 32 cores, with `perf`. It delivered 640,000 packets a second, and 86,000 for each CPU-second.

| Part | Percent of the workers | µs for each delivered packet |
| --- | --- | --- |
| `sendmmsg`, as far as the network device | 21 | 2.3 |
| Loopback's delivery to the clients' sockets, which runs inside that call | 24 | 2.5 |
| `recvmmsg` | 7 | 0.8 |
| AES-GCM, both ways | 6 | 0.7 |
| **The roofline** | **58** | **6.3** |
| Waiting for memory, in prefetches | 5 | 0.5 |
| Zeroing new memory, since the heap grows for much of so short a run | 4 | 0.4 |
| Sorting into inboxes, and copies between a room's partitions | 4 | 0.5 |
| All else in the loops, where only `memmove` has 1% | 19 | 2.1 |
| Owners, links, heartbeats and Go's scheduler | 10 | 1.0 |
| Gateways, for 6,000 sessions and 2,300 changes a second | | 0.8 |
| **All** | | **11.6** |

So lantern is at 54% of the roofline, which is 159,000 packets a CPU-second. The target is about 8.0 µs. It leaves 1.7 µs for all that is not a system call or a cipher,
and signalling alone takes 1.8 in this scenario. **Forwarding code that cost nothing would still just miss it.** The roofline itself has to move, which takes fewer trips through the kernel.

## Trips

We counted 200,000 trips of one worker with the same kinds of room. They carried 362,000 packets.

| A trip's first packet | Percent of trips | Packets in each |
| --- | --- | --- |
| Audio | 35 | 1 |
| A whole frame of one packet, or a frame's last packet alone | 31 | 1 |
| A longer run of video | 31 | 3.6 |
| Another lone packet of video | 0.8 | 1 |
| RTCP or STUN | 2.8 | 1 |

That is a trip for each frame and viewer. The datagrams of a GSO batch must be of one size but for the last, so two frames seldom share one. Only audio can ride along, at a batch's end.

## Trials

Commit 006f0ad1† has these, and d966df54† removes them. They ran in turns on four cores, with 97,000 packets a second.
One build ranged from 107,000 to 121,000 packets a CPU-second within five minutes, so the figure is the worker's CPU over the generator's, which cancels most of that drift.

| Trial | Three runs | Gain | Two earlier runs, under `perf` | Gain |
| --- | --- | --- | --- | --- |
| None | 0.809, 0.802, 0.785 | | 0.873, 0.874 | |
| `UDP_GRO` on the port | 0.798, 0.791, 0.788 | 1% | 0.872, 0.849 | 1% |
| **One `iovec` for a frame's packets** | 0.798, 0.782, 0.766 | 2% | 0.845, 0.862 | 2% |
| Audio ends a frame's batch, if both leave in one flush | 0.789, 0.750, 0.757 | 4% | 0.857, 0.867 | 1% |
| All three | 0.755, 0.765, 0.754 | 5% | | |

Each single gain is about as large as the spread between runs.

- **One `iovec`** was kept. It costs nothing elsewhere, and the profile had 2% in importing and checking them.
- **Receive offload** needs buffers many times larger. It gains where a sender's batch arrives whole, as on loopback, and we doubt that one does over the internet.
- **Audio at a batch's end** saved 7% of the trips. As built, it sends audio out of transport-wide order, which the bandwidth estimator takes for a radio's scatter.
  In order, it would put audio behind a frame on every narrow link. It also gains less with more loops, whose turns are shorter.

## What was ruled out

| Idea | At most | Why not |
| --- | --- | --- |
| Video waits for the next audio packet | 11%, measured earlier | It adds 10 ms to the median frame. A crash would also lose the frames that wait, which lengthens its gap |
| Packet caches that keep exactly 800 ms, from a pool | 1 to 2%, estimated | The gain is in a call's first seconds only |
| AES-GCM with wider vector instructions than Go's library uses | 3%, estimated | We would own a cipher in assembly |
| Receive offload on the simulated clients' sockets | Much of loopback's delivery | That would change the measurement and not the worker |
| AF_XDP | Most of the first two rows | It needs privileges, and a real network card to judge. It is the one design left that could reach the target |

A real card replaces loopback's delivery with its driver's work, which we have never measured.

## Where the cost has grown

No machine of ours counts instructions. So we profiled the workers of three builds under one simulator, with 180 people's HD and no fault, once each on four shared cores.
Each figure is time for every 1,000 that the same profile had in the kernel's `udp_sendmsg`, which cancels the machine's changes of speed.

| | c2244db | b198e301 | 74ec1980† |
| --- | --- | --- | --- |
| System calls on the port | 1,347 | 1,365 | 1,369 |
| Ciphers and indexes | 271 | 279 | 285 |
| The forwarder | 237 | 314 | 359 |
| Inboxes, turns and the directory | 98 | 215 | 259 |
| Prefetches | 114 | 150 | 149 |
| The bandwidth estimator | 56 | 69 | 91 |
| Resting, and Go's scheduler | 197 | 198 | 234 |
| All else | 344 | 407 | 570 |
| **All** | **2,664** | **2,997** | **3,316** |

**The cost has not been won back: it is 12% more at b198e301, and 24% at 74ec1980†.** About 190 of the last column is the [readings for bills](usage.md), which are frequent only in a stay's first seconds, and so overstate a meeting's cost. Without them it is 17%.
No function of ours has over 1.1% of a worker, but for the prefetches. The largest step is the inboxes, which let any core serve any room, and without which a takeover would wait for one.
The wake-ups that [suspect a loss](slowest-percent.md) take up to 1%. We found no part whose removal would give back even half, and removed none.

## Where it has grown, once calls have settled

That profile was of a call's third to ninth seconds. We took another of about the 20th to the 30th, with c2244db and bbc4dcd98 in turns, three times each, in the same units. Each sample counts in one row, so the rows add up.

| | c2244db | bbc4dcd98 | More | What it pays for |
| --- | --- | --- | --- | --- |
| System calls on the port | 1,320 | 1,315 | -5 | |
| Ciphers and indexes | 270 | 263 | -7 | |
| Readings for bills | 0 | 119 | **119** | A bill that is right through a crash. Their rate falls as a stay grows longer |
| Sorting into inboxes, and the directory | 0 | 82 | **82** | Any core can serve any room |
| Turns, the run queue and the guard against stalls | 102 | 149 | **47** | The same. The old build's look-up of a sender is in here |
| Taking a packet in | 130 | 184 | **54** | Replays, fetching, codecs and suspected losses |
| Building each viewer's copy | 90 | 127 | 37 | Parity, tags and resuming |
| Timed work | 35 | 72 | 37 | Half is the look at each layer for losses, whose memory is cold |
| The bandwidth estimator | 69 | 88 | 19 | |
| Counting and queueing what is sent | 17 | 31 | 14 | Bills and relays |
| Prefetches | 189 | 200 | 11 | |
| Resting, and Go's scheduler | 204 | 195 | -9 | |
| Owners, links, heartbeats and the collector | 249 | 280 | 31 | |
| **All** | **2,675** | **3,105** | **430** | |

The runs' totals were 2,679, 2,672 and 2,672, and 3,101, 3,083 and 3,133. **So a worker's packet costs 16% more, or 12% without the readings, and the target is missed.**
Over whole runs, workers and gateways delivered 98, 97 and 98 thousand packets for each CPU-second, against 88, 85 and 87.

We also listed the hottest single instructions of our own code, leaving out the prefetches. Only two had over 0.25% of the samples, and both seem to wait for memory.

| Instruction or idea | Share of a worker | Verdict |
| --- | --- | --- |
| The check for nil in taking the address of the owner's byte count, once for each packet sent | 0.5% | Removed in bbc4dcd98. `peer.Send` fell from 0.73% to 0.25%, which the totals' spread hides |
| Appending to an inbox's list of arrivals | 0.7% | Left. A prefetch would need the inbox's lock first |
| Reading meters less often | Up to 4% | Not tried. It would loosen what bills promise |
| Profile-guided optimization | Not measured | Every package would be compiled twice in CI, and it does not shorten waits for memory |

## Beside the last release

`real-stolen.yaml` was played in turns on 32 cores, with the kept change in. Its workers have two loops each.

| | c2244db | 4fbca51e† |
| --- | --- | --- |
| Thousand packets for each CPU-second | 132, 134, 139 | **122, 122, 129** |
| Gap p99, ms | 316, 517, 459 | 208, 251, 264 |
| Join p99, ms | 7,766 with 152 refusals; 3,031; 3,195 | 1,012; 848; 686 |

**So in this scenario we forward 8% fewer packets for each CPU-second than the last release.** Inboxes, standbys and the bookkeeping for fetched media have all come since, and we have not measured them apart.
With a load that fits on one loop, one run of each gave 129,000 and 130,000. So the first thing to look at is what several loops cost each other, since a partition now moves between their caches.

Galene was not measured again, since the Go module proxy no longer gave us the commit that `make bench-galene` names.
