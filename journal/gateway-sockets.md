# Sockets without goroutines

## The problem

On `scenarios/sessions.yaml` (15,095 people on TLS, 5,270 changes a second, 60 workers) a gateway took 0.60 to 0.70 cores for 10,000 people, and 37 to 40 KiB a session.
Its sockets were already polled on a tick, but each client still had a goroutine, each burst of writes started another, and each link had two.
The aim was 0.45 cores and 10 KiB.

Figures are from an otherwise idle 32-core AMD EPYC virtual machine over loopback, with variants in turn, except where they say otherwise. CPU is taken over 15 s, and memory is
the process's anonymous resident size over its sessions, fixed part included.

## The design

`crypto/tls` and `net/http` do the handshake and the upgrade on an ordinary blocking connection. Then the connection is *driven*: reading returns a temporary error in place of waiting,
which `crypto/tls` takes well, and writing only gathers. A queue gives each ready connection a turn, of 16 KiB in and 64 KiB out, with one `write`. `gobwas/ws` reads and checks the frame headers.
An idle socket has no buffer and no timer: one sweep a second counts silences, so a gateway that was stopped blames no client.

The same socket code runs over a network in memory, behind a wrapper with two goroutines. A second, blocking driver would have been shorter, but the tests in virtual time would then have missed the real one.

## What each step gained

| | Cores for 10,000 | KiB a session | Thread switches a second |
| --- | --- | --- | --- |
| A goroutine for each client | 0.70, 0.60, 0.69 | 39, 37, 40 | |
| Clients driven, with `GOGC` 100, 50 and 25 (one run each) | 0.57, 0.52, 0.61 | 19.4, 14.9, 13.1 | |
| Another machine, `GOGC` 50 | 0.52, 0.51, 0.49 | 14.7, 14.6, 14.8 | 4,700 to 4,900 |
| **The same machine, links driven too, on the poller's own thread** | **0.39, 0.39, 0.40** | 14.3, 14.4, 14.5 | 1,600 |

The last step adds 1 ms to the median acknowledgement. A client exchanges 1.58 TCP packets a second, 1.63 before: a feed that only counts positions now waits for the next message.

**We expected the goroutines of clients to be the cost, and they were a fifth of it.** The scheduler was only a tenth of the profile after the first step, so it seemed that little was left.
A build that changed its own settings every 2 s showed otherwise. It ran on 14 cores of a shared machine, with three readings each:

| Threads | Tick | Requests wait on a link for | Cores for 10,000 | Switches a second |
| --- | --- | --- | --- | --- |
| 14 | 2 ms | | 0.60, 0.59, 0.60 | 5,200 |
| 14 | 2 ms | 5 ms | 0.61, 0.55 | 5,200 |
| 14 | 4 ms | | 0.55, 0.56, 0.49 | 3,800 |
| 14 | 8 ms | | 0.50, 0.51, 0.48 | 2,400 |
| 2 | 2 ms | | 0.47, 0.50, 0.51 | 1,800 |
| 1 | 2 ms | | 0.41, 0.46, 0.40 | 400 |

One thread beat a tick four times as long. A woken thread starts with cold caches, and a profile charges that to whatever it runs, not to the scheduler. But a takeover needs every core at once.
So the poller serves the queue itself, and starts one more goroutine for each 64 connections that wait. Links take half of the turns when others are waiting, so a gateway that is behind still hears its workers.

The first driven link failed its own test on messages over 1 MiB, by the bound that keeps TLS's automatic answers from piling up. It now writes in pieces.

What is left is 44% system calls, most of it `write`, which on loopback includes the receiver's side.

## Memory misses its aim

The live heap is 9.8 KiB a session, and the collector's headroom makes that 14. Two thirds of it is `crypto/tls`: 1.9 KiB of ciphers, 1.2 for the connection, and 3.3 of buffers
that the ClientHello sized and that are never released. Taking the keys and writing our own record layer would save about 4.7, and reaching into those buffers by reflection 3.3.
We did neither: 80 MB a gateway does not pay for code of our own beside the keys.

## A takeover

With 1,800 people a gateway, the link's reader took 12 to 27 ms to encode every `Attached` in turn, at 13 µs each. A profile showed no one cause: it is mostly cache misses. A batch of answers now goes to a goroutine
of its room, and what follows it for that room joins the same inbox. A small room's clients then get the `Attached`, the event of the move and the talkers in one write.
`BenchmarkHandoff` could not resolve the gain on a shared machine: 16.7 and 20.3 ms before, 14.5 and 20.1 after, with the clients in the same process.

## Links in a large fleet

With 300 workers an exchange on a link is three packets: the request, the answer, and an ACK that nothing comes in time to carry. We found no cure in the gateway.

| Option | By arithmetic, at 5,700 clients | |
| --- | --- | --- |
| Hold requests for 5 ms | Merges 3 to 5% | Measured above, with 60 links: nothing |
| Delay the ACK for longer | A third of them | Linux has no option that lengthens it |
| Let keepalive questions ride on requests | 13% of the links' packets | Then busy links are asked, not the quietest, which are the likeliest to be dead. Not built |
| A third as many gateways | 30%, and two thirds of a large room's copies | A matter of sizing, which the lower cost now allows |

In one run of the whole fleet, a gateway with 5,771 clients, 4,011 rooms and 312 links took 0.32 cores without TLS, and the median gateway's machine was half busy, mostly in the kernel.
Acknowledgements took seconds for the first 18 s, while 30 rooms of 1,500 filled. We suspected the 105 copies of each of their events. But gateways' machines were then only 57 to 59% busy, and none refused a join as overloaded.
The machine of one shard's leader had 40 to 44% of its time stolen until the backlog peaked, and 14% by the time that it had cleared. That is a correlation, and was not traced.
