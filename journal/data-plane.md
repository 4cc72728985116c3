# The cost of a forwarded packet

## The problem

The first whole worker took about 11 µs of CPU for each small packet. A loop that only encrypts and
sends takes 5.5 ([sockets.md](sockets.md)). This is the search for the difference; the results are in
[docs/performance.md](../docs/performance.md).

`perf` on one worker, in percent of its CPU. The last column is after the changes below.

| | Meetings | Webinar | Small packets | Small packets, after |
| --- | --- | --- | --- | --- |
| `sendmmsg`, with loopback's delivery | 60 | 58 | 48 | 56 |
| Building and encrypting | 17 | 18 | 14 | 14 |
| Taking packets in: `recvmmsg`, decrypting, caching | 14 | | 14 | 16 |
| Going to sleep and waking | 5 | 13 | 12 | 5 |
| Copying packets between a room's loops | | | 4 | |

## How to see 2%

Identical runs on the development machine differed by a third. Even on a machine that ran nothing
else, one build gave 120,000 to 135,000 packets per CPU-second within five minutes. So each change
went behind a switch in one throwaway build, and seven variants ran *at the same time*, each with a
cluster of its own, six times over. The drift then hits all alike, and most pairs kept their order in
every round. Seven clusters slow each other, so only compare within a table.

Figures are thousands of packets per CPU-second, the median of six, with forwarding's p99 in ms.

| First experiment | Meetings | Small packets | Webinar |
| --- | --- | --- | --- |
| None of the four changes | 117 (6.5) | 77 (6.0) | 193 (12.0) |
| All four | 126 (4.0) | 87 (3.1) | 234 (10.4) |
| All but the raw sleep | 120 (4.5) | 83 (3.9) | 215 (10.6) |
| All but the padding | 116 (4.1) | 87 (3.1) | 207 (11.8) |
| All but the reserved places | 131 (4.8) | 82 (4.7) | 230 (10.3) |
| All but skipping idle lanes | 126 (4.0) | 86 (3.1) | 231 (10.5) |
| All four, and a hold of up to 4 ms | 131 (5.3) | 91 (4.7) | 238 (11.6) |

| Second experiment | Meetings | Small packets |
| --- | --- | --- |
| The three changes that were kept, polling every 2 ms | 131 (3.8) | 89 (3.2) |
| With a hold of up to 3.5 ms | 134 (4.8) | 92 (4.3) |
| With loops of 512 people, which here means one loop | 136 (4.5) | 94 (3.9) |
| With both | 138 (5.5) | 96 (4.9) |
| With viewers' state loaded ahead | 133 (3.8) | 91 (3.1) |
| With `IP_PMTUDISC_PROBE` | 132 (3.8) | 91 (3.2) |

## What was kept

**A sleep that Go does not know of: 5 to 9%.** `time.Sleep` parks the goroutine, and other threads
then wake to look for work and to watch the timer. It is also late by up to a millisecond. A raw
`nanosleep` is one switch out and one in. The loop keeps its P, so the worker adds one for each loop.

**Padding a frame to one size: 9% in meetings, 13% in the webinar.** We believed that a frame left as
one train, as it does in the bare loop. But libwebrtc gives the remainder of a frame to its *last*
packets, a byte each, and a train may only end shorter. So half of all two-packet frames, and most
of the webinar's, crossed the kernel twice. One byte of RTP padding on the first packets mends that.
Sending the longer ones first would reorder the stream, and cutting the frame afresh would break the
one-to-one map of sequence numbers. The gain needs a frame's packets to arrive within one pass. The
simulator's do, and a browser's pacer will often spread them further.

**Places kept for a new room: 6% with small packets, and p99 from 4.7 to 3.1 ms.** A room is placed
when its first person comes. Eighty that started together all fitted on the first loop, which then
filled, and each room's last people went to the second. Meetings *lost* 4% by the cure, because their 300
people had all fitted on one loop by luck.

**A limit on the hold, in place of a fixed interval: about 3%.** A packet waits for the next pass and
then for that pass to end, so a loop rests for the limit less twice its last pass (since changed, see below). An idle loop then
polls seldom, and one that is 60% busy every 2 ms, as before. 4 ms broke the 5 ms target and 3.5 came too close, so it is 3.25.

**Placing by expected load.** With eight loops, a room of 1,500 used five of them and delivered 92.8%
of its packets, 198 ms late at p99. A loop's load is averaged over half a second, in which 200 more
people had been put on it. Scaling the load by the people who have come since spread the room over all eight:
everything was delivered, with a p99 of 22 to 23 ms.

**A scare.** In one comparison `crash-storm`'s gap p99 rose from 195-316 ms to 246-285, and its forwarding p99
from 11-100 ms to 20-48; the old build's two good runs were better than any of the new. The host had taken more
CPU from the new build's runs. With the sleep, the hold and both placement changes switched off in one build, the
gap was 260, 285 and 358 ms, against 235 and 275 with them on; a third such run ended without figures. So we could not
pin it on them. The reserved places did cut the workers' memory there from about 1,270 MiB to 940, by adding 200 lanes
in place of 650: each part of a room keeps its own copy of every track's recent packets.

Earlier, AES-GCM called directly replaced pion/srtp ([index-scheme.md](index-scheme.md)). Huge pages
and fewer split rooms (5afecd7 to 48e3c00) took `crash-storm` from 72,700, 74,000 and 76,300 to
75,700, 78,300 and 77,000.

## What was not

These were switches in a throwaway build, and have no commit. The second round, below, came back to the last three.

- **Skipping idle lanes and members.** Each pass visits every lane, and each tick every member. We
  expected 3 to 5% from lists of those with work, since the tick was 5% of the profile. It gave 0 to 2%:
  much of the tick's time was video that it happened to flush first.
- **Loading viewers' state ahead**, eight at a time, so that the cache misses overlap. `slot.pump`
  is the hottest function in user space, but this gave 2%, and needs `unsafe` to reach the key schedule.
- **`IP_PMTUDISC_PROBE`** spares the kernel an IP identifier for each datagram: 1 to 2%. But the kernel then
  never fragments, so a client behind a narrow tunnel would lose every large packet.
- **Fuller loops** gave 4 to 6%, as every wake-up starts with cold caches. But a takeover places people by
  count, before their load is known, and a room cannot leave its loop. 512 people with HD would swamp one.

## The second round: waiting for memory

We were then at 2.2, 2.7 and 3.8 times Galene, and believed that user space had little left to give.
`perf` by *source line* said otherwise. With small packets, about a tenth of the worker's time was on ten
lines that do next to nothing: the first read of a slot, its member, its stream, its cipher, its
transport, its address. The hottest was AES-GCM checking the length of the nonce.

A small C program showed why. Reading one line from each of 512 pages took 8 ns a read. After a sleep of
3 ms it took 54 to 77 ns if each read depended on the last, and 9 ns if they were independent. A loop wakes to a
cold cache, and then follows a chain of pointers for each viewer. The misses were cheap, if only they overlapped.

| Small packets, thousands for each CPU-second | Three runs side by side |
| --- | --- |
| As it was | 80, 77, 79 |
| Reading each viewer's chain ahead, and each publisher's | 81, 80, 81 |
| Prefetching level by level, for sending | 84, 83, 84 |
| The same for receiving | 84, 82, 82 |
| **Both** (c5eeb13) | **89, 88, 90** |

Reading ahead is what the first round had tried, and it gave the same 2 to 4% again. We had taken that for proof that
the misses did not matter. But the profile showed them only moving into the loop that read ahead, which hardly
overlapped them; we did not find out why. What works is to go through a whole batch once for each level of pointers,
with an instruction that does not wait. That takes a few lines of assembly for each processor. The same
levels with plain loads (2e40966) gave 115 where prefetching gave 123 and neither gave 107.

A quarter-size `crash-storm` gained 8%. The gain depends on the machine. On another, which was short of CPU, all of this
round gave 1 to 5% in meetings, 6 to 9% with small packets, 5% in the storm, and *lost* up to 3% in the webinar,
with the early collection below still in. Runs that took turns, in place of running together, showed no steady
gain at all: one unchanged build went from 146 to 174 in five minutes.

| Seven variants at once, median of six (p99 in ms) | Meetings | Small packets | |
| --- | --- | --- | --- |
| With prefetching | 141 (4.5) | 98 (4.0) | |
| Resting by the usual pass, not the last | 141 (4.1) | 98 (3.8) | Kept, e9f156a |
| No IP identifiers | 143 (4.5) | 100 (4.0) | Kept, 351a2df |
| The usual pass, and a hold of 3.75 ms | 142 (4.6) | 99 (4.2) | Lost, c302186 |
| Loops of 512 people, 80% busy | 145 (5.2) | 102 (4.5) | Lost, 4212f3f |
| Each loop pinned to a core | 142 (4.9) | 100 (4.1) | Lost, 5ebfa02 |
| Sleeping on after Go's preemption signal | 140 (4.6) | 98 (4.0) | No effect, and no commit |

- **IP identifiers** came back with `IP_PMTUDISC_DO`, which refuses a datagram that is too large for its route.
  The socket then allows fragments for that one message, so a narrow tunnel loses nothing.
- **Pinning** looked like 6% on a crowded machine, where a loop moved among six threads. On a quiet one it was
  little, and a pinned loop cannot get away from a neighbour. Locking the thread without pinning it lost 2%.
- **One compound report** (9ea74b3) replaced a datagram for each slot's sender report. By the count of trips we
  expected 2%. With the two changes kept above it measured about 1% in all. It stays because it also removes every
  slot's SRTCP block from the log. Chromium and Firefox both take each slot's report from it.
- **`GOGC=50` in the worker** (b583b20) saved the webinar about 4 MiB, and cost it 3% and half a millisecond at p99.
  It did not reach the memory target either, so it went. Verifying tokens on a goroutine of their own, to keep
  readers' stacks small, saved the gateway about 1 MiB of stack, and has no commit.
- **Cached packets' buffers** grew by steps as frames varied in size. Giving a large one 1,280 bytes at once
  (b06cfc0) took the meetings' worker from 193 MiB to 175, of which 100 is the idle worker's.

## What is left

| Percent of the worker, small packets | Before the second round | After |
| --- | --- | --- |
| `sendmmsg`, with loopback's delivery | 60 | 67 |
| Building and encrypting, with prefetching | 14 | 8 |
| Taking packets in | 15 | 11 |
| Sleeping | 3 | 3 |
| Outside the loops: heartbeats, Go's scheduler | 5 | 7 |

In small rooms a viewer's packets are 8 ms apart and come from different senders, so nearly each is a
trip of its own through the kernel, and half of a trip is loopback's delivery to the receiver. Longer trains
need a longer hold than 5 ms allows. A connected socket for each viewer would save the route lookup, which is 4%,
but take a system call for each. Beyond that lies a way round the kernel's stack, such as AF_XDP, which needs
privileges and a real network card to judge. Neither was tried.

The gateway is 6 to 10% of these small scenarios, nearly all of it threads waking for pings and timers
([gateway.md](gateway.md)). Half of that is there with two clients. Rarer pings would leave a silent gateway unnoticed for longer.

In meetings, over half of a worker's live heap is the packets that it keeps for retransmission.

## Two good changes that made a bad one

Shedding went by a loop's busy share. Later the poll was changed to rest only as long as keeps a packet's
delay under 3.25 ms, so a loop with passes of over 1.6 ms never rests, and reads as fully busy while it
keeps up. On a host short of CPU, three runs of `crash-storm` in a row each left 430 to 900 people
with paused tiles to the end; the baseline, which cannot shed, left at most one. Raising the mark for restoring
from 60% to 80% had not helped, as it was the same wrong signal. A loop now sheds by the share of its
time in passes that leave input waiting or last over 25 ms. `overload.yaml` then settles at 135,000
packets a second, where it had shed down to 80,000.

## The third round: paced senders, and a worker that is nearly idle

The earlier figures were for hundreds of people, whose frames came in bursts. With 100 people, or senders that pace as browsers do, other costs lead.
Builds ran side by side on a virtual machine with a busy host. Figures are thousands of packets a CPU-second, of worker and gateway.

| 100 people, one run | Commit 9036f28 | f93521e | Galene, in its own turn |
| --- | --- | --- | --- |
| Meetings; paced | 91; 77 | 86; 76 | 29; 23 |
| Small packets; paced | 56; 56 | 55; 53 | 14; 14 |
| Webinar; paced | 133; 88 | 130; 84 | 50; 39 |

So the work between those commits had cost 1 to 6%, mostly for the timer of the UDP heartbeats, and the webinar was the shape that missed three times the peer.

| Change, by itself | Webinar | Meetings | |
| --- | --- | --- | --- |
| A paced frame waits for its last packet | 68 to 93 | 65 to 71 | Kept. The frame's p99 went from 17.9 to 21.4 ms, and 15.6 to 16.8 |
| `goyield` before each rest | 121 to 126, 149 to 160 | 92 to 95, 116 to 113 | Kept |
| The heartbeat's goroutine rests as loops do | 126 to 132, 160 to 170 | 95 to 97, 113 to 118 | Kept |

**Gathering.** We had ruled out longer trains as needing a longer hold. But a decoder can use no part of a frame, so holding its first packets until the last costs the viewer only
the time that its own link and our fan-out take over the batch. That is bounded at 12 packets. A keyframe's first packet does not wait, since slots switch only while it is fresh.

**Preemption.** In the webinar a third of the worker was outside its loop, mostly in Go's scheduler. Part was ours: a loop that rests in a raw call never reschedules, so
the runtime preempted it every 10 ms, with a signal, and woke another thread. `runtime.Gosched` wakes one too. `goyield` does not, and the runtime promises to keep it for those who link to it.

**What is left** in meetings of 100 people is 47% `sendmmsg` with loopback's delivery, 4% `recvmmsg`, 7% AES-GCM, about 13% the loop's own work, 4% its sleep, and 20% other goroutines' timers.

| Afterwards, one run each | Lantern | Galene | Times | Paced: lantern | Galene | Times |
| --- | --- | --- | --- | --- | --- | --- |
| Meetings, 100 people | 85 | 26 | 3.3 | 87 | 22 | 3.9 |
| Small packets, 100 | 53 | 13 | 4.0 | 59 | 14 | 4.2 |
| Webinar, 100 | 116 | 39 | **2.96** | 113 | 33 | 3.4 |
| Meetings, 300 | 138 | 46 | 3.0 | 92 | 43 | **2.1** |
| Small packets, 400 | 75 | 29 | **2.6** | 76 | 27 | **2.8** |
| Webinar, 300 | 234 | 56 | 4.2 | 207 | 55 | 3.8 |

The first three rows are of commit f29c814, beside which 9036f28 made 81, 51 and 108, and 72, 56 and 74 paced. The others are of 89e6380, whose last three runs fell in the start of other heavy work on the machine.
Galene, at commit 9e03b36, had two cores, and Pion clients that sent the same frames. At 300 and 400 people it nearly filled them, and ran 92 to 339 ms late at p99, where it is cheapest. It was changed only to use loopback, and no TURN server.

### People without media

With 15,000 people and no media, loops were a quarter of the workers' CPU.

- **A partition is ticked only when due, and flushed only if it ran.** Members that have been quiet for 4 s are left out of checkpoints, but for one in 16, and of the other scans.
- **A silent camera** was looked at four times a second, for each viewer, and again at every subscription. The interval is now a quarter of the silence, up to 8 s.
- **Reports fall on a grid** of 250 ms in each room. They go out even when empty, which lets clients stop pinging.
- After those, ticks were 2% and STUN 1%, but polling every 8 ms was still 0.74 cores on 60 workers. Waiting on the socket was not built: 250 people bring 50 checks, 80 subscriptions and
  some 100 deadlines a second, which is more than the polls. So **a loop without RTP dozes** for 100 ms at a time, and only commands that cannot wait wake it.
  The price is up to 100 ms on a STUN answer, and on the first packet after 2 s in which nobody on the loop sent any.

A loop also polls every 0.5 ms for 250 ms after a takeover, where each check and each keyframe waited up to 3 ms for a pass ([keyframes.md](keyframes.md)). Its gain was not measured apart.
