# The socket

## The problem

Forwarding a packet is a header, AES-GCM and a send. Encryption takes 0.15 to 0.4 µs and the kernel's
UDP send about 4 µs, so the socket decides what a core carries. It also has to be able to throw away
its backlog, because a worker that wakes from a pause may have been replaced.

The first two tables come from prototypes on an AMD EPYC virtual machine with Linux 7.3, over
loopback. That host drifted by up to 45% between runs, so compare only within a table.

## Receiving

Percent of one core, only receiving.

| Method | 20,000 packets/s | 100,000 |
| --- | --- | --- |
| `ReadFromUDPAddrPort` | 37 | 64 |
| x/net `ReadBatch` | 39 | 67 |
| Go's poller, then a raw `recvmmsg` | 15 | 35 |
| A 1 ms tick, on a socket that the poller knows | 23 | 60 |
| **A 1 ms tick, on one that it does not** | 6.3 | 15 |

The cost is in waking up, and the poller is woken for each datagram even if nobody waits on the
socket. So `Listen` lets package net do the binding, for its errors and its dual stack, then
duplicates the descriptor and closes the original. The price is that a packet waits for the next
poll.

## Sending

Microseconds of CPU for each 1,100-byte datagram, to 2,000 destinations.

| Method | µs |
| --- | --- |
| `WriteToUDPAddrPort` | 5.40 |
| x/net `WriteBatch` of 32 | 4.11 |
| Raw `sendmmsg` of 32 | 4.01 |
| Segmentation offload, trains of 2 / 4 / 7 / 16 | 3.51 / 2.63 / 2.27 / 1.96 |

Nine tenths of a batched send is spent inside `udp_sendmsg`, so io_uring, a cheaper way into the same
function, was not tried. Only a train (`UDP_SEGMENT`) crosses the stack fewer times.

A train needs one destination and equal sizes, bar a shorter last datagram. `Flush` finds trains in
the whole queue through a small hash table, so a frame's packets join up even if other subscribers'
came between. Each datagram goes on its destination's newest train if it fits, or starts another.
Any part of a valid train is valid, so that greedy rule gives the fewest trains that keep the order.
Trains are lists of `iovec`s over the buffer in which the packets were encrypted: nothing is copied.

Holding packets back for longer trains gained 3 to 8% in small rooms, within the noise, and put the
p99 delay at 6 to 14 ms. It gained 81% only when every packet had the same size, which real video
does not. Nothing is held.

## The limit

`go test -run '^$' -bench BareLoop ./internal/udp` only encrypts and sends, to 500 loopback sockets.
Thousands of packets a second on one thread, as the median (range) of three runs:

| Payload, and packets a frame | Linux path | `-tags portable` |
| --- | --- | --- |
| 200 B, 1 | 182 (170-184) | 178 (174-199) |
| 1,100 B, 1 | 161 (151-163) | 157 (149-192) |
| 1,100 B, 2 | 219 (218-258) | 154 (152-163) |
| 1,100 B, 7 | 416 (369-461) | 159 (157-205) |

We expected `sendmmsg` to gain about a quarter, as in the prototype. Against a bare `sendto` on the
same raw descriptor it gains nothing that these runs can see. The prototype compared it with package
net, so its gain may have been that package's overhead; we did not trace it. On the sending side the
Linux path earns its code through trains alone.

## Failures

`sendmmsg` stops at the first message that it cannot send, so a single unroutable client would take
the rest of the batch with it. The loop steps over that message and counts it. The kernel also refuses
a train whose route cannot segment or has a small MTU, where it would have fragmented single datagrams.
Such a train is sent again singly, with fragments allowed. That is decided for each train and never remembered, since it is
a fact about one route.

A raw system call cannot be preempted, and so delays the garbage collector. Each covers about 64 datagrams.

Not measured: a real network card, where driver work replaces loopback's delivery, and macOS.

## Which address answers

A socket bound to every address sent from the lone advertised one if the machine had it, and otherwise left the choice to the kernel. A client that reached a second
address, directly or through one-to-one NAT, was answered from the first and dropped that: "a datagram came from 127.0.0.1, want 127.0.0.2" in `TestAWorkerAnswersFromTheAddressThatWasChecked`.

A socket for each address would multiply every poll, and miss addresses that come later. A table from client to address inside the socket would cost a look-up for each send, and be wrong for a
client that checks two of our addresses from one of its own. So each arrival carries its `IP_PKTINFO`, and a peer's path holds both ends. A socket bound to one address pays nothing.
