# The gateway

## The problem

When a worker fails, 2,000 clients must learn of their new owners at once, and a paused worker cannot
tell them. So their WebSockets end on a gateway, which sits in the failover gap and in every join and
change. It also answers for the cluster when the store is down, where one wrong "no" breaks the
promise that a refused change never commits.

Figures are from the benchmarks in `internal/gateway`, on a 32-core AMD EPYC virtual machine over
loopback, without TLS toward clients. The machine was shared, at a load average of 13 to 29, and each
figure is one run, so differences of a tenth mean little.

## Moving a room

The gateway holds the whole directory and a link to every worker, and attaches a room's clients to
the new owner itself. Telling clients to resume would add a round trip to each of them. Asking the
store for each room would put reads on the path at the worst moment; a room whose owner is lost asks
only after about 0.6 s without news.

`BenchmarkHandoff` moves 150 rooms and 2,000 clients to five workers in 11 ms, on 2 cores or on 8.
That includes the fake store, the fake workers and the clients' reads. With one successor it took 13 to
18 ms. We had aimed at a few milliseconds. The gateway's own serial part, one `Attach` for each client,
was about 5 ms of CPU in a profile; one `Attach` for each room would cut it, and was not tried.

Each room has a lock, and no goroutine. One lock for the whole gateway would have been simpler, but
would put the replies of all successors in one queue.

## Fan-out

1,500 people who join in 10 s and publish a microphone cause about 2.25 million deliveries. The worker
sends an event once to each gateway, and the gateway splices the encoded bytes into each feed. The
rest of the cost was writes, so a feed that has not left yet grows in place.

| Others' events in a crowd wait for | Gateway CPU-seconds (`BenchmarkCrowd`) |
| --- | --- |
| Nothing: they coalesce only while a write is under way | 39.0 |
| 50 ms | 10.2 and 9.2 |
| 0.1 ms for each recipient, 150 ms at most (chosen) | 9.0 and 8.5 |

We expected coalescing "when the client is behind" to be enough. On a fast link a client is never
behind. We also expected the longer wait to save far more than it did: by then writes were a fifth of
the profile, the collector a quarter, and decoding and encoding the rosters an eighth. It was kept because
it makes the wait shorter in rooms under 500. A client's own events never wait, so acknowledgements do not.

The wait nearly broke drains. The successor's media could raise a client's epoch mark while a feed of
the old epoch still waited, and the client would drop that feed. So the end of a session flushes.

The first version also inferred trailing positions for idle clients from other clients' deliveries.
It cost a write with each pong, and tied the worker to an order across sessions. The owner already
brings every feed up to each snapshot, which is all that a resume needs, so it was removed.

## An idle client

A client has one goroutine, which reads. A writer exists only while there is something to write, the
HTTP handler returns after the upgrade, and net/http's 8 KiB of buffers are swapped for 1.25 KiB.
10,000 idle clients cost 18 KiB each of resident memory and 0.25 of a core (`BenchmarkIdle`). That is
over 100 µs for each ping, far more than we guessed: the profile is thread wake-ups and system calls.
Writing the pong from the reading goroutine brought it down from 0.28 and 0.33. Our own epoll loop would
save more, at the price of our own WebSocket and TLS handling. [gateway-cost.md](gateway-cost.md) found a way without that price,
and [gateway-sockets.md](gateway-sockets.md) replaced the goroutines.

## Saying no

The gateway refuses only a first attempt that it never passed on. Without a live attachment it drops
a request, because the client repeats it after the next `Attached`, and remembers its counter in case
the store goes meanwhile. A retry over the rate limit is slowed, since it can be neither refused nor
dropped. A join that a stopping gateway still holds gets no answer at all, which is what "pending"
means to a client.

**Whose fault is it?** At first, a store that the gateway could not hear was a store that was down. The
simulator then cut one gateway off from the store. It refused joins that any other gateway would have
granted, and when a worker died its clients waited 4.1 s, until the partition healed. Now each
worker's keepalive lists the shards that it hears. If a worker vouches for a shard, or no worker can be
heard either, the gateway takes the fault for its own: it refuses nothing, goes unready and sends away
the clients that need the store. The same scenario then had no refusals and a gap of 101 ms. Clients
that it can still serve stay, because if every gateway is cut off they have nowhere to go. The price is
that with the store and all workers down, joins fail at the upgrade in place of being refused. That rule
missed a gateway that is cut off together with a worker: see [partitions.md](partitions.md).

**A join that came twice.** In that run the partition healed and delivered a join whose participant had
come through another gateway and left. The room knew a secret only while its holder was present, so it
admitted a ghost, which could as well have replaced a live participant of the same identity. An expiry on
the `Attach` would not cover a gateway that is paused with the join still in a socket. So the room
remembers its last 1,024 spent secrets.

**A test that passed for the wrong reason.** The test for a cut-off gateway waited for `RESUME`, and got
it from the 15 s idle timeout. Only its running time gave that away. A seat that had been detached was
attaching to the old owner again before the check saw it without a session. The tests now read the reason.

## Admin API and webhooks

The API is plain routes with protobuf's JSON. Connect would have generated the client, but makes every
call from curl a POST to a long method name, and the whole client is one function.

Webhooks come from the room's owner, because only it sees all of a room's commits in order, and the
log is their queue: a successor starts after the last `notified` entry. Gateways see only their own
clients' rooms, and a separate service would need its own ownership and failover. Requests carry up to
100 events, since one event for each 50 ms round trip would take 75 s over 1,500 joins. A dead endpoint
pins history in the store, hence the 5-minute bound. It would also have kept an ended room's name from
the next meeting for that long, hence the 2 s one.
