# Simulated phones

## The problem

Only one test had many clients of LiveKit's protocol. They had sound alone, no network, and checks of their own, and neither `lantern sim` nor the audit had any.

## The options

Only the last was built.

| Option | Against |
| --- | --- |
| `server-sdk-go` for each person | A full pion stack each, with its own sockets, so no emulated network and no tap. It also resumes unlike the SDKs for phones |
| Our Go client behind a translator of signalling | Its ICE checks, standbys and epoch gate would hide what a stock client suffers |
| **A small client of its own, `sim/phone`** | Its packetizer repeats a little of the Go client's. It is a model, so real SDKs must still be run |

A phone takes the same hooks for sockets, dials and timers as the Go client, so it gets the simulator's network, pacer and tap. Its SCTP and SRTP are pion's, so that ours meet another implementation.

**Who judges it.** A phone is told no epochs and has no feed. So a room's first seat is always our own client. Its feed and the log give the owners, the ids of tracks, and the messages that each phone's packets are held to.
A packet's number is its position in the log, so that check is exact in both directions. With the servers of b93bf7c6, `scenarios/livekit.yaml` finds 50 phones with lost packets.

Two waits are excused, because the manual states them. A subscription in a store outage is answered at once and takes effect afterwards. A phone whose gateway dies in its first handshakes starts its join again.

**What failed.** The first phone left packets of unknown SSRCs out of its transport-wide feedback. After a swap of tiles in an outage the worker took those for lost, and paused other tiles for seconds. libwebrtc reports them.

In the audit, two calls of three phones last through every play, and judge as they go. Three plays hold their sound to the limits on time.

## What a phone costs its gateway

A phone needs a ping, a few changes and their acknowledgements each second. The system calls for those take an estimated 30 to 35 µs, which is the roofline.
With 900 phones and 100 of our own clients in rooms of ten, on four shared cores, the gateway took 381 and 430 ms/s and 200 MB. It now takes 201 and 224 ms/s and 144 MB, which is still six times the roofline.

| Change | Allocations of an idle call in 2 s |
| --- | --- |
| Before | 832 |
| Skip a roster whose revision has been seen | 406 |
| Renew the token only in a pause | 368 |
| Leave early if no talker has changed and nothing waits | 259 |
| Keep the sid's tag | 239 |

The profile was then flat, and its largest part was hops between goroutines.

## Calls without goroutines

Each call had a goroutine, and two more for its WebSocket. It now has the [driven socket](gateway-sockets.md) of our own clients, and its steps are jobs in the poller's queue, under a lock.
A client's message is handled, and answered, in its socket's own turn. Ticks fall on a grid of 20 ms.

| | Before | After |
| --- | --- | --- |
| 715 people with a talker, on four shared cores: µs/s for each, and MB | 285, 135 (one run) | 195 and 214, 100 and 105 |
| `livekit-gateway.yaml` on 32 cores, both gateways and all takeovers: CPU-seconds | 92, 89, 92 | 66, 66, 67 |
| Their peak memory, MB | 650, 662, 647 | 486, 487, 490 |

The second row includes three smaller savings of garbage, which were not measured alone.

**It is still four to five times the roofline.** 1,977 silent people with messages took 153 µs/s each. A call takes nearly four steps a second, and finds its state cold in each.

| Share of a profile | |
| --- | --- |
| Calls' steps, of which no function has over 2% by itself | 35% |
| The kernel | 18% |
| The collector, at `GOGC` 50 | 15% |
| The scheduler, for timers and the poller's rests | 13% |
| Reading links and sockets | Most of the rest |

The roofline counted only the kernel, and matches it. What could still go is the collector's share, for twice the memory, and a copy of the roster in each call. Neither was tried: 10,000 phones take 1.5 cores.

## 2,000 on one gateway

Three runs with 4,501 people overloaded the generator. `scenarios/bench/livekit-gateway.yaml` has 2,249, of whom 2,000 are phones.
Six runs of that were void too, on a host that stole 11 to 23% of the time. They had up to five dropped calls each, which were [frozen pictures](bugs/2940-a-viewer-lost-a-successors-first-packets.md), and no rejoin.

**A wrong guess:** that the phones starved the machine. It was 40% busy. On a quiet host the same build's generator was 7 ms late at the 99th percentile, and every promise held. So did they with the changes above, in turns, on 32 cores of an AMD EPYC:

| 99th percentile, ms | 614bbe3f | 0d1a9c6d† |
| --- | --- | --- |
| Gateway killed: gap | 52, 52, 56 | 57, 64, 52 |
| Its slowest packet | 2,420, 1,905, 1,860 | 1,888, 1,425, 1,450 |
| With a worker and a relay: gap | 337, 335, 319 | 305, 332, 303 |
| Its slowest packet | 2,421, 1,741, 2,179 | 1,438, 1,561, 1,548 |
| The same for those of the dead worker | 2,421, 1,741, 2,414 | 1,548, 1,745, 1,696 |

The median of the slowest packets fell by about 350 ms. A successor used to wait 300 ms for a gateway that might be following a handoff, and now does so only if the present owner has never had that gateway's session.
What is left is the client's: it waits for up to 500 ms before it resumes, needs some round trips of 80 ms, and repeats a packet of its own only after 0.4 s, and then after 1.2 s.

## One large room

Every call has a roster, so memory grew with the square of a room. 500 silent phones of one room were drained onto one gateway, which was then killed, on four busy cores. Every promise held in each run.

| | Both gateways' peak, MB | CPU-seconds |
| --- | --- | --- |
| Each call has its own participants | 673, 682, 646 | 12.0, 12.2, 11.4 |
| Calls share those that are equal | 198, 181, 210 | 14.4, 14.8, 16.7 |
| Later, in turns: each has its own | 787, 760, 753 | 11.3, 10.6, 10.8 |
| **Calls share them, and their encoded descriptions** | 233, 262, 235 | 8.7, 12.2, 12.2 |

A takeover there still costs about 10 ms, since each call decodes the whole roster and compares it. Only a roster that a gateway keeps once for its room would end that.
