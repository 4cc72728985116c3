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
then for that pass to end, so a loop rests for the limit less twice its last pass. An idle loop then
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

- **Skipping idle lanes and members.** Each pass visits every lane, and each tick every member. We
  expected 3 to 5% from lists of those with work, since the tick was 5% of the profile. It gave 0 to 2%:
  much of the tick's time was video that it happened to flush first.
- **Loading viewers' state ahead**, eight at a time, so that the cache misses overlap. `slot.pump`
  is the hottest function in user space, but this gave 2%, and needs `unsafe` to reach the key schedule.
- **`IP_PMTUDISC_PROBE`** spares the kernel an IP identifier for each datagram: 1 to 2%. But the kernel then
  never fragments, so a client behind a narrow tunnel would lose every large packet.
- **Fuller loops** gave 4 to 6%, as every wake-up starts with cold caches. But a takeover places people by
  count, before their load is known, and a room cannot leave its loop. 512 people with HD would swamp one.

## What is left

In small rooms a viewer's packets are 8 ms apart and come from different senders, so nearly each is a
trip of its own through the kernel. That alone is over half of the cost, and half of that half is
loopback's delivery to the receiver. Longer trains need a longer hold than 5 ms allows.
Beyond that lies a way round the kernel's stack, such as AF_XDP, which needs privileges and
a real network card to judge. It was not tried.

The gateway is 5 to 14% of these small scenarios, nearly all of it threads waking for each client's
ping ([gateway.md](gateway.md)). Rarer pings would cut that, and leave a silent gateway unnoticed for longer.

In meetings, over half of a worker's live heap is the packets that it keeps for retransmission. They were left alone.

## Two good changes that made a bad one

Shedding went by a loop's busy share. Later the poll was changed to rest only as long as keeps a packet's
delay under 3.25 ms, so a loop with passes of over 1.6 ms never rests, and reads as fully busy while it
keeps up. On a host short of CPU, three runs of `crash-storm` in a row each left 430 to 900 people
with paused tiles to the end; the baseline, which cannot shed, left at most one. Raising the mark for restoring
from 60% to 80% had not helped, as it was the same wrong signal. A loop now sheds by the share of its
time in passes that leave input waiting or last over 25 ms. `overload.yaml` then settles at 135,000
packets a second, where it had shed down to 80,000.
