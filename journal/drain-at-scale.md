# Drains and changes, at the size of the fleet

The figures are from one shared machine of 32 cores, whose load average is given where it matters. Each is one run.

## Where a large room's drain went

In the whole fleet a room of 1,500 took 222 to 427 ms from its claim until it ran. We expected the replay and the TLS handshake to be most of
that. Timestamps at each step, in a throwaway build, for five drains of such a room with media (load about 30):

| Step | ms |
| --- | --- |
| Replay | 11 to 14 |
| Peers and keys | 9 to 13 |
| Dial, request and pre-copy | 5 to 6 |
| From the cut until the room runs | 21 to 28 |
| Attaching 1,500 waiting clients | 12 to 28 |

The last line was the surprise. Relayed media passes through the owner's goroutine, so it stood still while the owner
told everybody their route. That put signalling into the media gap, which the replay never was: the old owner forwards until it is asked.

| Change | Gains by itself |
| --- | --- |
| Attach 64 clients at a time, between relayed batches | Gap p99 from 102 to 79 ms, and for audio from 86 to 57, both at load 41. The released build had 110 and 76 at load 18 |
| Replay before the claim | The first line above leaves the time in which the room can commit nothing. It was 45 ms once on a busy machine, and grows with the history. Whole runs differed by less than their noise |
| Ask for the handoff state before building the members | From the claim until the room runs, a median of 60 ms became 44, in seven drains each on one loop, side by side at load 60 |
| One link for each pair of workers, opened while preparing | No TLS handshake for each room: in the seeded simulation, one link for each pair where there was one for each drain. Its time was not measured |

Without media, at load 31 to 53, the wait from the claim to the new owner's STUN answer had a p99 of 103 ms before and 154 after, and at load 112
every build was over 400. Those runs measure the machine, so that figure is left to separate machines.

Keys are still derived after the claim, about 8 ms for 1,500 on one loop, but now while the old owner exports. If the successor is the slower of the two, the difference is in the media gap.

**Letting the relay bypass the owner** was the other way to free it. Its datagrams could then overtake the handoff state, or a path switch's marker, so it needs
an order of its own. Yielding between batches needs none.

**Telling whether the old owner shares links.** It first said so in a greeting. A burst of drains then dialled before the greeting came: 11 drains took 6 links.
The claim already describes the old owner, so now that says it.

## Rosters

Each join sorted and encoded the whole roster. Now each participant and track is encoded once, and a join appends. `BenchmarkRush`, which fills a room of 1,500
with 256 bytes of attributes each, went from 748 ms to 15. The bytes still cross the link once for each join.

## Wake-ups

A change costs a worker far less than the thread wake-ups around it. One worker on 4 cores with 180 rooms of two and 1,080 changes a second, the builds running side by side:

| Build | Cores | Wake-ups a second |
| --- | --- | --- |
| Before | 0.25 | 3,250 |
| Owners' ticks on a common grid | 0.25 | 3,200 |
| Also requests run by the link's reader | 0.225 | 2,570 |
| Also commits | 0.21 | 2,470 |

We had blamed the timers, and they were 2%. Only rooms of up to 64 run on the reader, so that no fan-out holds up a link.

Letting a large room's events wait up to 100 ms for a packet to each gateway took a worker from 0.34 to 0.30 cores, while 1,000 people joined through 40 gateways.

## The backlog for a new leader

A worker sent all that was uncommitted at once, on the link that also carries its heartbeats: 160 KiB before any answer in
`TestANewLeaderIsSentTheBacklogAWindowAtATime`. A fixed rate would be too slow for a small cluster or too fast for a large one. So each
acknowledgement lets the next 32 KiB go. What this gains by itself in a fleet was not measured.

## On separate machines

In a sixth of the fleet, a rolling upgrade still had a gap p99 of 586 ms. The worst rooms came from one worker, whose machine had 39 to 49% of its time stolen and
523 TCP retransmissions in two seconds. One of them got no handoff state within 400 ms, and was claimed again as after a crash. We did not trace the other slow drains.
A retransmission timeout holds up every room on a shared link, which is a price of sharing that we have not measured.

Crash takeovers of rooms of 1,500 took 139 to 446 ms from the claim, against about 50 of CPU here. We suspect the transfer of the whole history with the Assign.
Sending the snapshot and tail first is not built. The takeover's log line now gives the log's size and the worker's own time, so that a run can tell.

## In the whole fleet, with history left out and resumes in batches

One run at commit 9cddfb3, with 600,000 people behind 105 gateways. Three drains of rooms of 1,500 without media took 335 to 432 ms from the claim to the new owner's STUN answer, against a promise of 200.

| Worker | Claim to Assign | Assign to running | Running to the last STUN answer |
| --- | --- | --- | --- |
| w122 | 58 | 54 | 283 |
| w299 | 32 | 89 | 214 |
| w99 | 56 | 129 | 247 |

So the load, which we had worked on, is now the smaller part. The logs do not split the last column. A paused worker's room showed the same shape, with its median client told 170 ms after the claim and connected 240 ms after that,
which points at the first UDP exchange more than at signalling. Two causes would fit, and we tested neither: 1,500 checks and their probes reach one loop together, and that network delays the first packet between two machines that have been silent for 30 s.
Running the same drain with `lantern_worker_resume_seconds` recorded, on a network without that delay, would tell them apart.

A drain cannot have much margin while clients are told only after the cut. Telling them the successor's route, and letting them check it, while the old owner still runs the room would take all three columns out of the wait. That needs a second route in the client protocol, and is not built.
