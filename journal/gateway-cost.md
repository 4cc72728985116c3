# What a gateway spends beside 300 workers

In the whole fleet a gateway carried twice the packets for each person that it does beside 8 workers, and a change of leader
sent it the whole directory. Figures here are from a 32-core virtual machine over loopback, which was shared and at a load average of 20 to 100.
Each is one run, with the variants in turn, so compare only within a table.

## The directory

`internal/gateway/directory` follows the store by revision. It is pure, so the seeded simulation runs it against the real leader.
With 200 rooms and 8 gateways, five changes of leader now send no entry. With the cursor's revision left out they send 7,878
(`TestAChangeOfLeaderSendsGatewaysOnlyWhatTheyMissed`).

A copy comes in pages while changes go on. We first meant to build a second table and swap it in. One table and a set of the rooms that are known to be current
is less code, and lets a page move clients as soon as it comes. A page skips rooms in that set, and the last page deletes those outside it.

A model of the store under `rapid` failed in its 141st run, with a worker that the gateway went on listing. That run was the model's fault: it delivered an old
leader's message after a new one's, which the store's client never does. But it pointed at a real hole. Workers come as a difference from the cursor's list, and an answer
that is dropped because two `Sync`s crossed would take its "this worker is gone" with it. The workers of every answer now count.

## Keepalives

Each link carried ten a second, and their ACKs. They serve to confirm a mass silence within about 300 ms, and to say who has the store within 750.

| Option | Keepalives a second, 300 idle links | Cost |
| --- | --- | --- |
| Every 100 ms | 3,000 | |
| Every 500 ms | 600 | A lost zone is confirmed up to 400 ms later. Not built |
| Only on links that are quiet for 100 ms | 3,000, and by arithmetic half of that at peak | Too little. Not built |
| **The gateway asks the 12 quietest at each tick, and all when three answers are late** | 600, and by arithmetic up to 480 at peak | A third packet for each. One silent worker alone is reported after up to 725 ms |

The store does not wait for gateways to judge one worker, so the last cost is never in a gap. 100 of 300 workers are reported in 325 ms at most, and an outage is refused after 815
(`TestALargeFleetCostsFewKeepalivesAndIsStillWatched`, in virtual time). Up to 48 workers, every quiet one is asked at once, as quickly as before.
An idle gateway beside 150 workers went from 0.176 to 0.061 cores.

Two mistakes on the way. Taking "heard" from the time of the last read missed answers that came in the same instant as an inspection, so healthy workers
were reported; it is a flag again. And the round that asks everybody at first spared links heard in the last 100 ms. A fifth of the dead were among those, and
in one run of seven were reported only after 425 to 450 ms.

## Gathering writes

We expected a wait of 5 ms on each link to save packets. A link carries 7 to 10 changes a second, so by arithmetic it would merge 3 to 5% of them, and 20 ms
13 to 18%. It was not built. Only fewer links for the same traffic would help. Bursts, as in a handoff, already share writes.

## A tick

With 5,700 clients and 1,900 changes a second, a gateway switched threads 9,000 times a second, and a quarter of its profile was the scheduler.
`internal/tick` takes sockets away from the runtime's poller and looks at them at most every 2 ms. It hands out ordinary connections, so TLS, HTTP,
the WebSocket library and the links are untouched. A loop with no goroutine for each client should save more, and was built later: see [gateway-sockets.md](gateway-sockets.md).

| | The runtime's poller | On a tick |
| --- | --- | --- |
| 5,700 clients, 40 workers: cores | 0.75, 0.81 | 0.55 |
| Thread switches a second | 8,825, 9,025 | 2,294 |
| Acknowledgement p50, ms | 6.8, 6.9 | 10.4 |
| 5 gateways with 220 clients and 660 changes a second each: CPU-seconds | 14.6, 16.0 | 13.7, 13.0 |

What is left is mostly `write`, which on loopback includes the receiver's side. Half of those writes answer the pings of people without media.

- **The first version doubled an idle gateway's cost,** 0.057 to 0.121 cores beside 60 workers. It waited in a blocking `epoll_wait`, and each such call wakes the
  runtime's monitor. Letting the runtime watch the poller's descriptor would wake it for every packet. It now watches a second epoll instance that is armed
  only when the poller is idle: 0.057 again. The busy benchmark could not show this.
- **Workers gained nothing from it.** With their gateway links on a tick they took 10.1 and 10.9 CPU-seconds against 10.2 and 11.0, and with their store links too
  11.1 and 11.3, while the acknowledgement's p99.9 rose from about 32 ms to between 73 and 122. They do not use it.

## Rosters

Each join to a room of 1,500 made the gateway parse and encode its whole roster, of which it needs one number. It now cuts the roster out of the message and
passes the bytes on: 0.2 ms and 16 allocations in place of 4.9 ms and 25,534, with 256 bytes of attributes each. That code went when rosters began to cross a link
only once ([gateway-sessions.md](gateway-sessions.md)).
