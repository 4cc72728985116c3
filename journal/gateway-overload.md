# A gateway that is behind

## The problem

`scenarios/gateway-brownout.yaml` gives two gateways with 6,300 clients, on TLS, half of the CPU that they need for 35 s. Pongs come late, so
clients dial the other gateway, which took every dial. Each handshake costs as much as dozens of pings, and brought a resume with it. After 20 s nearly everybody
was waiting. The gateways also read their workers' links late, a healthy worker was declared failed just after the fault, and its rooms froze for up to 3.2 s.
It took 12 s to calm down.

## Options

| Option | |
| --- | --- |
| Refuse the excess with 503 and a time to retry | The answer can come only after the handshake, which is the cost |
| Accept and close at once while behind | Cheaper, but by estimate 3,000 dials a second at 60 to 100 µs each are still the whole budget |
| A fixed limit on handshakes at once | Slow clients hold the places while they use no CPU, and a limit that suits overload slows the recovery from a lost gateway |
| Refuse requests while behind | A refusal costs a read and a write, as an answer does |
| **An order of service, with new connections last** | Chosen. The others were reasoned about, and not built |

All input already passed one poller (`internal/tick`), so the order went there.

1. Links to workers and the store are woken at once. A gateway that is behind then still hears of handoffs, and gives no false evidence.
2. Clients wait in one queue, and at most 64 readers a core are woken ahead of the scheduler. Without that bound the queue is the runtime's, and the links wait in it.
3. A connection is accepted only after a round in which nobody waited, and otherwise one every 100 ms. Dials wait in the kernel meanwhile. Those whose client has gone are closed unread.

It needs no measure of load and no threshold. Clients keep a slow connection until another has been accepted, and have one ping outstanding at most. So a longer wait
is itself the back-pressure: there are fewer pings, and more is done in each read.

A reader counts toward the bound only from being woken until it runs. Counting it until its next read would have let 64 clients that are being slowed by the rate limit stop everybody.

**The runtime's scheduler is not a queue.** The first version looked good on goodput, but 1% of changes took 7 to 23 s when the mean wait was 1.5 s. Goroutines that are preempted,
or that overflow a core's own queue, go to a global one, which gets one turn in 61 while the poller keeps the core's own full. We inferred that writers were starving there, and did not trace it.
The poller now yields before each round when it is behind, which puts it at the back of that global queue. The p99 fell to 4.4 s and the longest to 5.5.

## Results

On a 32-core virtual machine that was shared, at a load average of 35 to 70, and of 17 in the last run. These are all the runs. Goodput is the changes acknowledged in the fault, over those before it.

| | Before | In order: 1 | 2, void | 3 | With the yield: 4, void | 5 |
| --- | --- | --- | --- | --- | --- | --- |
| Goodput | Not kept | Not kept | 0.89 | 0.83 | 0.89 | 0.90 |
| Calm again after, s | 12 | Under 2 | 29 | 0.6 | 7.9 | 0.1 |
| Acknowledgement p99, s | Not kept | 12.3 | 7.2 | 23.5 | 4.4 | 3.6 |
| Healthy workers declared failed | 1 | 0 | 0 | 0 | 0 | 0 |
| Gap p99 in the fault, ms | 2,875 | 183 | 614 | 205 | 623 | 103 |
| Bystanders with a gap over 200 ms | 320 | 3 | 1,488 | 21 | 666 | 1 |

None of them exits 0. In runs 2 to 4 the listed gaps are stalls of the load generator, in the last two just as thousands of clients begin to dial. Runs 1 and 5 had four gaps of 299 to 535 ms
that waited for a keyframe. We suspect a late `Demand`, which pauses a layer that a viewer has just moved to, and have not traced it.

The price is that joins wait: up to 35 s, the length of the fault, and nothing tells them why.

Putting new connections last could have slowed the recovery from a lost gateway, and did not. With 2,500 clients on TLS and one of two 2-core gateways killed, the slowest
change took 2.3 and 2.2 s, against 4.8 and 3.3 s in a build from before the tick, run in turns. The median change of the run fell from 340 ms to 17.

## With sockets that are driven

[gateway-sockets.md](gateway-sockets.md) kept this order, in a queue of its own making, so the runtime's scheduler no longer holds the backlog. These are all the runs of the same scenario since, on 14 cores of the shared machine.

| | Clients driven | Links too | And media's messages first |
| --- | --- | --- | --- |
| Exit | 0 | **1** | 0 |
| Goodput | 0.99 | 0.92 | 0.92 |
| Calm again after the throttle and the pause, s | 0, 0.2 | 0.7, 0.2 | 0, 0.3 |
| Acknowledgement p99, s | 1.4 | 4.6 | 4.7 |
| Gaps over 200 ms | 0 | 2 | 0 |

**A cheaper gateway is harder to brown out gently.** The throttle is a share of what the gateway used just before. The first build wasted much on waking threads, which stops when it is behind, so half of its CPU was nearly enough.
The later ones really are short: in the last run 278 joins were refused with a time to retry, and the slowest took 32 s.

The two gaps, of 268 and 533 ms, waited for a keyframe, like those above. Our account: a pause of a layer waits seconds for its publisher's turn, a viewer moves to that layer meanwhile, the pause leaves, and the `Demand` that
calls it off waits for the next turn. We did not trace it, and one clean run does not prove it. A newer `Demand` now replaces one that has not left. While a gateway is behind, a `Demand`, a `Route` and
a handoff's `Attached` share the links' line.

`scenarios/bench/gateway-surges.yaml` has 12,000 people on two gateways, and was run once, before that change:

| Offered, in times the capacity | 1.33 | 2 | 4 | A stop of 2 s |
| --- | --- | --- | --- | --- |
| Goodput | 0.97 | 0.63 | 0.17 | |
| Calm again after, s | 0.1 | 0.4 | 2.5 | 0.4 |

No call ended and no worker was declared failed. The run is void: at four times the load the generator stalled for up to 0.9 s, and 922 gaps were counted. Changes then waited for up to 16 s, which showed
a hole: a client whose messages wait 15 s for their turn would have been closed as silent. Silence is no longer counted while the gateway is behind.

## Idle sockets

Under a limit of 128 open files, 256 sockets that never spoke held up a join for 21 s, until they had timed out in turn (`TestIdleSocketsKeepNobodyOutAndEndNoCall`).
Refusing newcomers at a bound would give the gateway to whoever filled it first. So the socket that has been idle for longest, among those that have shown no
token or ticket, makes room. Up to 1,024 files are kept for links and the ops port, and a gateway whose participants take all the rest is not ready.

## Batched attaches, at first not built

For a handoff of 2,000 clients (`BenchmarkHandoff`, profiled) the gateway spends 4.8 ms of CPU on sending attaches, 16 on reading the answers, and 37 on writing to
the clients. The attaches already share packets, and leave while the successors load their rooms. A message for each room could save at most a twelfth of the
CPU, and none of it on the critical path. They were built later, for the worker's sake ([gateway-sessions.md](gateway-sessions.md)).

## The four overload scenarios, at 3bd92b7

Three runs each on an idle machine of 32 cores, and one of bc2d7af on 18 cores that were shared.

| Scenario | Idle | Shared |
| --- | --- | --- |
| `gateway-brownout` | All passed. Goodput 0.89 to 0.93, and settled within 0.2 s of both faults | **Failed:** 287 bystanders at up to 323 ms, with a stall of the generator of 165 |
| `roster-rush` | All passed. Ordinary rooms' ack p99 16 to 18 ms; the town hall's join p99 163, 299 and 159 | Passed, with 25 and **1,036** |
| `chatty-room` | Not run | Passed, with an ack p99 of **84** and 2,716 and 661 messages accepted |
| `full-fleet-kill` | **One passed,** with 1,178 people. One had 3 forks at position 1. One let in 1,424, and 645 had gaps after the kill, though first tiles kept 98.1% | Passed, with 1,029 people |

The forks fit a room that nobody had entered starting its log again. The checker missed that if a read that went on from the old log's end saw the new claim first.
A test shows that, and it is mended, but the run's logs were not kept. The other failure is real: admission let in more than two workers carry.
