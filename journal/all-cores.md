# All cores serve all people

## The problem

At commit c2244db a worker had a loop, a socket and a UDP port for each core. A person was given one of them when she joined, by head count, and could never leave it.
When cameras came on later, a few loops filled and paused tiles for up to 10 s while the others idled ([bug 630](bugs/630-idle-cores.md)). A firewall that let through only some of the ports locked people out.
Filling loops with 64 people in place of 256 proved the cause and cured nothing, since 64 people in a gallery can fill a core too.

## One port

Once a person can change cores, her port cannot name the core. Something else has to sort the arrivals.

| Option | Verdict |
| --- | --- |
| An eBPF program that picks the socket from a map | Loading one needs a privilege that a container usually lacks. Not built |
| A classic BPF program, rebuilt at each change | It has no maps and 4,096 instructions, and a move would reorder what waits in the old socket. Not built |
| A connected socket for each client | A system call for each client in each pass, and no batches. Not built |
| One socket | One reader takes about 1.3 µs a datagram. Its 8 MB hold some 16 ms of 2,000 people's HD, so any stall would lose packets. Not built |
| **A `SO_REUSEPORT` socket for each core, which any loop may read, and a copy to the partition's inbox** | Chosen. The look-up and the copy are 1.5 to 2.4% of the worker in `perf` |

The kernel keeps each client on one socket, and a socket has one reader at a time, so a client's datagrams stay in order.
The first socket is bound *without* `SO_REUSEPORT`, and gets the option afterwards. Otherwise a second worker on the same port would start, and silently take half of the clients.

Inboxes brought something that we had not planned. The socket is nearly always empty now, so a room that falls behind overflows its own inbox, and no longer costs other rooms their audio.

## Tasks, or moves

Both designs were built on the same inboxes.

- **Moves** (cc3ee59c, removed by b6703136). Each partition has a home loop. Every 60 ms a balancer moves partitions by the time that they took, and opens or empties loops.
- **Tasks** (a4024e3f). Partitions wait in one run queue, and any loop takes the next.

We expected tasks to cost 5 to 10% more, since a room's state travels from cache to cache. We could not measure that. A loop already wakes to a cold cache ([data-plane.md](data-plane.md)), so there was little warmth to lose.

| | c2244db | Moves | Tasks |
| --- | --- | --- | --- |
| 622 people with HD on three loops: thousands of packets a CPU-second, in turns on a busy machine | 129, 114, 111 | 127, 109, 139 | 121, 124, 117 |
| The worker's CPU over the generator's in those runs, which cancels most of the machine's drift | 0.80, 0.81, 0.82 | 0.78, 0.78, 0.79 | 0.79, 0.78, 0.79 |
| Four cores in virtual time, whose load jumps from 16% to 76%: small tiles that were usable | | 88.6%, and 4 steps shed | 99.9%, and none |
| A room of 400 starts there | | 88.3%, and 4 steps shed | 99.0%, and none |
| One of the four is stolen for 200 ms: the worst share of packets still sent | | 60% | Over 80% |

A balancer acts on what it measured a moment ago, and a loop that is overloaded measures less than its rooms need. A queue has no estimate to be wrong. Tasks also need no balancer, so they won.
The moves were not tuned, and stealing would have mended their last row, but that is the run queue again.

## The size of a task

A partition runs on one core at a time, so it has to fit in one. Splitting a live partition would mean rebinding every slot of its viewers to another copy of the layers' caches. We chose not to:
a partition takes 48 people, which at a room's cap of 3,000 packets for each is about a core. A room gets no more partitions than there are loops, since each costs a copy of the room's every packet.
Such a room's partition can only be too much for a core when the room is too much for the worker.

Only as many loops poll as are each 70% busy. With 25% in its place, a worker took 5 to 6% more CPU. The others are parked, and are woken one by one while the head of the queue has waited 2 ms.
A takeover wakes one for each partition that it starts.

## Commands

Closures carried the owner's commands. They are structs now, and name a transport by its participant and a serial number. Four kinds of address are still pointers:
the `Peer` that events name, a drain's `Link`, a sibling, and the round that collects answers. `Restore`, `TakePrecopy` and `Import` are still calls, made before a partition starts.
Sending commands between machines needs an id for each of those, and an encoding.

## Shedding and restoring

The order of who sheds is unchanged ([shedding.md](shedding.md)), but one triage judges the whole worker, and only when its loops are 90% busy.

Steps used to come back by trial: one after 5 s, and twice as late after each failure, up to 80 s. So a stall of two seconds cost ten of video. Now each step remembers the packets that it saved ([bug 820](bugs/820-video-came-back-late.md) later replaced that), and the meter knows what a packet costs.
Four times a second the triage takes back all steps that fit in 85% of the cores. Three things were needed to make that prediction good enough.

| Trouble | Cure |
| --- | --- |
| Stolen time and short batches make a packet look dear, just when the estimate is needed | The cost is the lowest lately seen, and rises by 2% a window |
| A room that is behind sends less than it needs | Its rate counts 1.25 times. At first every room's did, which made steps look up to twice as dear as they were |
| The prediction can be wrong either way | A step that fails counts double, and every estimate halves in 10 s |

Under a steady overload of 1.3 times, no room of 58 changed its quality more than once in 40 s. One room that is too much by itself changed four times.

## After a stall

A slot used to send all that it had missed before the next viewer got anything. On a worker that is 70% busy the last viewer's gap was two and a half times the stall.
A slot that is over 50 ms behind now sends one frame and goes to the back (e487e763). Frames seldom share a GSO batch anyway.

| Stall in virtual time, ms | 91 | 109 | 139 | 158 | 189 |
| --- | --- | --- | --- | --- | --- |
| The longest gap, with frames 40 ms apart: before | 221 | 233 | 336 | 414 | 477 |
| After | 176 | 203 | 264 | 245 | 287 |

## What went wrong

- **Two loops ran one partition** ([bug 641](bugs/641-partition-queued-twice.md)). The first full-size run with standbys showed it, as a gap of 1.3 s that was within every limit.
- A command that had waited out a doze of 100 ms counted as a backlog, and woke other loops. A wait now counts only from when a loop is at work.
- With 512 datagrams read for each round, as before, a bystander of a takeover waited 28 ms, since a round of 150 rooms is longer than a pass was. A reading now takes up to 2,048.

## The cost of a packet

The target was 1.4 times c2244db's packets for each CPU-second in `real-storm.yaml`. **It was missed: the cost is about what it was.** This is where it goes, by `perf`, in percent of the worker.

| | The rooms of `real-storm` | `shape-meetings` |
| --- | --- | --- |
| `sendmmsg`, of which loopback's delivery to the clients | 50 to 53, 28 to 30 | 55, 35 |
| `recvmmsg` | 5 to 6 | 5 |
| AES-GCM, both ways | 6 to 7 | 8 |
| **The roofline: those three** | **62 to 65** | **68** |
| Waiting for memory, in prefetches | 4 | 4 |
| Sorting into inboxes | 2 | 2 |
| All else in the loops, where no function has 1% | 19 to 21 | 20 |
| Owners, links, heartbeats and Go's scheduler | 10 to 11 | 6 |

So a worker that did nothing but system calls and ciphers would reach about 1.55 times, and 1.4 would leave it a fifth of its present time for everything else. The gateway's CPU counts in the figure as well.
Only fewer trips through the kernel can move the roofline, and those need packets to wait. Commit 62f9971e has these trials, and b04ba763 removes them.
They ran twice each with the 622 people, on a busy machine. Figures are the worker's CPU over the generator's.

| Trial, by itself | CPU | Median delay added, ms | |
| --- | --- | --- | --- |
| None | 0.751, 0.768 | | |
| Loops poll together, so that a partition has fewer and longer turns | 0.759, 0.773 | 0.3 | No gain |
| The same, every 8 ms | 0.738, 0.715 | 3 | 4% |
| Video leaves every 10 ms | 0.755, 0.740 | 5 | 2% |
| Video waits for the next audio packet, which ends its GSO batch | 0.688, 0.667 | 10 | 11%, or more if it spared the generator too |

None was kept. Ten milliseconds on every frame is twice what [the target](../docs/performance.md) allows forwarding at p99.
Galene was not measured again, so the ratios to it stand as far as the shapes below match c2244db's.

| Thousands of packets a CPU-second, in turns on six cores | c2244db | aa9f76aa |
| --- | --- | --- |
| `shape-meetings` | 143, 143, 145 | 146, 145, 147 |
| `shape-small-packets` | 107, 105, 106 | 107, 110, 107 |
| `shape-webinar` | 226, 274, 206 | 244, 209, 219 |
| `real-storm` on 32 cores, not in turns | 87, 93 | 85, 94, 100 |

### A second look

We later counted trips through the kernel, in the hope that some were needless. With a fifth of `real-storm`'s rooms, a worker made 46,000 a second for 82,000 datagrams: 29,000 for video, 14,800 for audio and 2,500 for RTCP and STUN.
That is about one for each frame and viewer, which is the least that there can be while nothing waits. At full size, `sendmmsg` took 46% of the workers, `recvmmsg` 6% and AES-GCM 6%, and that run made 89,000 packets a CPU-second.

| Idea | Estimated gain | Why it was not built |
| --- | --- | --- |
| `UDP_GRO` on the port | 2 to 3% | It gains where a sender's batch arrives whole, as on loopback. We doubt that one does over the internet |
| Padding two frames of one burst to the same size | 3% | It takes about 5% more bandwidth |
| One `iovec` for each GSO batch | 1% | That is well within the noise of any run |

So nothing was changed, and the target stands missed. [A third look](packet-cost.md) built two of these. **One sign of a loss is open.** In the first second after the joins of `real-upgrade` and `real-stolen`, whose workers have two loops, this design made 7 to 15% fewer packets for each CPU-second than c2244db, in six pairs of runs.
That second also holds the end of the rush and some moves for balance, but [whole runs](packet-cost.md#beside-the-last-release) later showed a loss of 8%.

The comparison with Galene now has its rig in `internal/sim/galene`, and needs no change to Galene. [Its figures](../docs/performance.md#forwarding-cost) were 3.2 to 4.4 times, where they had been 2.1 to 4.2.
Forwarding has not got cheaper, so the difference lies in the new rig and the machine. A first trial of the spread meetings of 100 gave 94 against 24.

## Every full-size run

Each cell is a run's gap p99 in ms, on 32 cores, under the simulator of its own commit. Commit c2244db ran under those of b6703136 and bae132d9. A run passed unless it says otherwise.
Standbys and the new placement came between b6703136 and bae132d9, and fetched media after that.

| Servers | `real-storm` | `real-kill` | `real-galleries` | `real-upgrade` | `real-all-hands`: drain, pause | `real-stolen` |
| --- | --- | --- | --- | --- | --- | --- |
| c2244db | 9,470 and 10,420, both failed | | 604, failed for paused tiles | | | 571 |
| b6703136 | 616, void | | 1,667 | 140 | 185, 565 | 208 |
| bae132d9 | 647 | 402 | 633 | 142 | 171, 1,293 (bug 641) | 205 |
| 6ffa5680 | Three void | Three void | Two void; 973 | Two void; 152 | Two void; 145, 772 | Two void; 246 |
| aa9f76aa | 417; 475; 443 | 858; 391; 385 | 504; 526; 571 | 171, failed; 141; 140 | 145, 400; 143, 376; 144, 364 | 214; 247; 207 |
| 84afafbb† | | | 486 | 148; 149 | 160, 341 | 218 |
| a3f63ca3† | 860, under `perf` | | | | | |
| 1b3e54fc† | | | 475; 504; 471 | 143; 138; 138 | 102, 321; 109, 308; 132, 287 | |
| 4fbca51e† | | | | | | 208; 251; 264 |

The void run of b6703136 was the generator's: with nobody shed, its loops were too few, and it now makes half as many again.
In the 14 void runs of 6ffa5680 the host withheld 28 to 56% of the CPU, and the generator ran 1 to 45 s late. Gaps were of the same order. Ten of those runs also counted `wrong_media`.
The three examples that were printed were late audio that was no longer due. The rest were not examined.
`full-fleet-kill` passed its one run on that commit, with a p99 of 383. On six cores or fewer it was void, twice with `wrong_media`, and the examples that were kept were again late audio.

The failed upgrade had one video gap of 201 ms, which was not traced. Paced keyframes alone give those people gaps of about 140.

## Beside the last release

`real-storm` was played in turns by commit c2244db and commit 91f10278, which has this design, standbys and fetching, under one simulator on 32 cores.

| | c2244db | 91f10278 |
| --- | --- | --- |
| Verdicts | Failed, passed, failed | Three passes |
| Gap p50, ms | 483, 467, 443 | 317, 291, 300 |
| Gap p99 | 10,387, 604, 575 | 443, **852**, 446 |
| Audio p99 | 420, 406, 399 | 228, 216, 231 |
| Thousand packets for each CPU-second | 85, 92, 91 | 84, 87, 86 |

The run with 852 was not traced. [Fetching](fetching.md) has shown such a tail before.
