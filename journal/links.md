# Sharing a link among rooms

## The problem

A link was one queue. A room's replay or roster stood ahead of every other room's acknowledgements and of the keepalives,
so a busy worker looked dead. At 128 MiB the link closed, everybody attached again, and that made more to send.

## Options

| Option | Why not |
| --- | --- |
| A multiplexer with a stream for each room | With 150 streams writing 80 bytes at once, yamux 0.1.2 made 2 writes to the socket for each message and smux 1.5.58 made 1. Our cost is packets, and a link must put many rooms in one. Their `Write` also blocks, where an owner must not, and the first release could not speak to them |
| HTTP/2, gRPC or QUIC | Not measured. They have the last two faults too |
| A connection for each class | The design's first guess. It gives priority but no fairness, and multiplies 33,000 links between gateways and workers, each with its own keepalives |
| Credits from the receiver | They alone would bound what waits in the receiver's socket. But they cost packets, and a new protocol |
| **Order the sender's queue** | Chosen. The bytes on the wire are as they were |

## How it works

While a link keeps up, a message is appended to the next write, as before. Only once 64 KB wait does a room get a queue of its own,
and those are served by deficit round robin. Control messages always join the next write. `TCP_NOTSENT_LOWAT` keeps the backlog
out of the kernel, which would take megabytes and send them in the order that they came.

There are two classes and not six, because priority must never reorder one room's messages: its history is ahead of its news.
The store's bulk has its own budget ([store-flow.md](store-flow.md)).

The first API was a send that refuses, and nothing ever called it. A committed event cannot be dropped, and one event is several
messages, so a producer needs to know before it starts. Sends now always succeed, and `Full` says when to stop.

## What it does not do

A receiver that is short of CPU still has its socket's buffer to read in order, which is up to 6 MB by Linux's default.
And one message is never split, so a roster of 1 MB holds a link of 1 Gbit/s for 8 ms.

## The chart of overload

`make bench-overload` found two faults in the worker that no test had. With exactly the CPU that it had been using, it forwarded video up to 2.6 s late and shed
nothing. With half, it delivered 7% of the audio, as a second of stale input stood in its socket. After the two cures that is 89%. The second fault showed only
on quiet cores: on busy ones the baseline is inflated, so half of it is more.
