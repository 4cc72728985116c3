# What a session costs in packets, and in the generator

## The problem

Packets and wake-ups were two thirds of the CPU of a fleet's machines. A client without media exchanged 3.8 to 4.0 TCP segments a second
with its gateway, where its requests need 1.0. It pinged every second, at three segments each, because nothing else would show it a gateway
that had been lost together with its worker.

## Pings

| Option | TCP a second | UDP | Both lost, and no media |
| --- | --- | --- | --- |
| A ping each second | 3.8 | 0.4 | Noticed in 1.3 s |
| A ping after 5 s unheard | 1.6 | 0.4 | 5.3 s, which breaks the 2 s promise |
| A heartbeat from the gateway | 2.9 | 0.4 | 1.3 s |
| The same 5 s, and an ICE check after 1 s unheard | 1.6 | 1.5 | 1.4 s, but a page cannot send checks |
| **The same 5 s, and an empty SRTCP report from the worker each second** | **1.59** | 1.4 | 1.5 s; 1.8 in a browser |

The first and last rows' TCP figures are measured, the last on `scenarios/sessions.yaml`. The rest is arithmetic. Only the loss of both matters:
a live gateway announces a dead worker, and a live worker carries media. So hearing either is enough, and the worker is the cheaper one to hear.
The clients' change by itself gave 1.65, and the gateway's holding back of empty feeds the rest.

We had meant to cut UDP too, and raised it. Noticing a silence within a second takes a packet a second from somebody, so a session
without media fell only from 4.2 packets to 3.0. The second row would make that 2.0. People with media get no such report, and lost nothing.
The price that we did pay: without media, a silent gateway beside a healthy worker is now found after 5 s or at the next request, as it always was with media.

**What we got wrong.** The wait for a pong doubles over silent connections, and only a pong had reset it. With pings rare, a second lost
gateway took 0.9 s to leave and a third 1.5. Any message on a connection that has settled now resets it.

## The generator

Cores for 10,000 sessions with TLS, on 14 shared hyperthreads:

| | `sessions.yaml` | 2,931 people, in one process |
| --- | --- | --- |
| Before | 1.31 | |
| The worker's reports not yet sent, and pings after 1.2 s | | 1.50 |
| And loops that sleep without Go's scheduler, with a heap that holds its own keys | | 1.23 |
| And the worker's reports | 0.90, 1.04 | |
| And loops that are not preempted | 0.93 | |

The runtime preempted each resting loop every 10 ms, which with its monitor was a fifth of the rest. The loops now rest as a worker's do, which avoids that, though the gain is within the noise. A longer tick would save more, and add to every latency that we measure.

In the whole fleet on separate machines, with its faults, its rush of joins and media for 2%, the generators took 107 cores, from 157, and a client exchanged 2.06 segments a second.

**Media** costs 20 µs a packet, spread thinly over cache misses: each datagram is the first in milliseconds for its person, and is opened twice, by the client and by the checker.
Commit 357e169 left steady sockets unread for 16 ms, so that three datagrams shared the misses. We expected 30%. With 1,500 people and five kills:

| | CPU-seconds | Bystanders' gap p50, ms | Lag p99, ms |
| --- | --- | --- | --- |
| Six loops | 96.5 | 57 | 9.0 |
| Nine loops (kept) | 103.9 | 56 | 7.2 |
| Nine loops, reading late | 88.2 | 65 | 7.4 |

The kernel dates each datagram, so we thought that no gap could change. It did, probably because a camera saw a request for a keyframe late. We removed it, and media is no cheaper than before.

**A takeover** cost the generator 120 µs a person between the notice and the check, and thousands of real clients would pay that side by side.
Opening the next socket ahead of time (37 µs) and sending the notice to the old owner later (25 µs) brought it to 52. The spare socket has no port until it is used:
two ports a person are more than a host has for 15,000.
