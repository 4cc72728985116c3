# A stall must not become a jam

## The problem

The whole fleet failed its limits three times, and we blamed the machines. A model that tested the fleet then showed a cause of our own on one machine ([bug 2240](bugs/2240-a-stall-became-a-jam.md)):
after a stall of one second, lantern sent several times its usual packets, and that kept the queue full.

**Method.** `lantern sim --hosts` plays 3,940 people in two network namespaces joined by a veth. A `tbf` queue at each end charges every packet alike, and holds 2 s. Its capacity is two or three times what b198e301 sends when all is quiet.
The rate drops to 20 packets a second for 1 s. Behind the queue are all gateways, or all clients, or all clients with media in 7% of the small rooms. "Calm" is when the queue's wait stays under 150 ms.
Everything ran on four cores of a shared virtual machine.

## The rule

Nothing is sent to everybody because something is late, and a client needs evidence that another path is quicker before it blames a server. How soon it acts follows what is at stake.
Somebody whose media has stopped acts as quickly as before, since a dial is little beside a flow of media. Those who only choose layers, or listen to a quiet room, are most of a fleet's connections, and can wait a second.

| Who | Before | Now |
| --- | --- | --- |
| Gateway, advice and evictions | 4,000 a second, and evictions unpaced | 50 a second, and two more for each client who has gone within 500 ms. After 3 s of trouble, 200 or a tenth of all |
| Gateway, `Waiting` | To everybody at once | At once to whoever has asked an owner that is heard, and to the rest over 10 s |
| Gateway, a silent link | Closed after 1.2 s, so that all its sessions attached again | Closed when a fresh dial is answered first, or after 5 s |
| Client, ICE checks with no media | Every 100 to 160 ms, and `Reach` after 600 ms | After 0.3 s, 2.4 s and then each beat. As before once a later ping has had a prompt pong |
| Client, a pong while a request waits | 300 ms, and three quick dials | 1.2 s while the worker is heard or a standby is paired, and dials back off from the first |
| Client, a longer round trip | Reported at once, which had the whole room told | Reported once it has lasted 8 s |
| Standby, a routine check | Eight tries, from a round trip apart | Five, 2.5 s apart |
| Store | Emptied the first workers that said `impaired` | Not while many workers' clients suffer |

A fixed slow pace would also calm a jam, but a gateway that is really cut off would then hold its people for 10 s. The credit for prompt exits works like TCP's slow start: in virtual time 1,500 clients are gone 1.6 s after the cut, detection included, and in a jam nobody earns it.

## What each change gained

Each row adds to the one above, and is one run that was watched for 13 s, or 25 s for b198e301. A cell has the seconds to calm, and the dials.

| Build | Gateways, 3 times | Clients, 3 | Media, 3 | Gateways, 2 | Clients, 2 | Media, 2 |
| --- | --- | --- | --- | --- | --- | --- |
| b198e301 | Never; 47,114 | 20; 36,890 | 6; 7,081 | | | |
| The ration, links, checks, pongs and standbys | 4; 1,572 | 3; 150 | 1; 347 | Never; 8,280 | Never; 2,246 | Never; 1,256, and 230 rooms moved |
| A burst of 24 notices and not 100; no pings for requests on a slow connection | | | | 11; 2,330 | Never; 1,592 | |
| Checks wait for twice the last round trip; answers stand in for pongs | | | | 8; 2,134 | Never; 1,332 | |
| Leaps of the round trip wait; the store's rule | | | | | 9; 1,215 | 3; 461 |
| A leap is 150 ms; the idle ping waits twice as long with a standby | | | | | 7; 465 | |

Each part was also played by itself, once, at three times the quiet rate. The first row's gain is all that released clients get.

| Only | Behind the queue | Seconds to calm | Dials | Rooms moved |
| --- | --- | --- | --- | --- |
| The gateway's ration | Gateways | 7 | 8,077 | 0 |
| The gateway's links | Gateways | Never | 32,338 | 0, against 290 |
| The client | Gateways | Never | 32,868 | 76 |
| The client | Clients | 2 | 131 | 0 |
| The client | Media | 1 | 269 | 0 |
| The standby | Clients | Never | 30,226 | 0 |
| The store's rule | Media | 4 | 6,605 | 0, against 220 |

The whole cure is commit d11402e1. These are all its runs, each watched for 25 s. No room moved in any.

| Seconds to calm; dials | Gateways | Clients | Media |
| --- | --- | --- | --- |
| Three times the quiet rate; the target is 5 s | 2, 2, 2; 467 to 564 | 2, 2, 2; 172 to 173 | 1, 1, 1; 311 to 349 |
| Twice; the target is 10 s | **9, 10, 9**; 2,164 to 2,605 | 7, 8, 7; 522 to 743 | 3, 3, 3; 372 to 436 |

So gateways at twice the quiet rate pass with nothing to spare. With only the gateways upgraded, and b198e301's clients, that jam at three times was calm after 7 s, with 7,381 dials. That misses the target, but it ends.

Real faults were played on 32 cores, three times for each build in turn. All twelve runs passed.

| | b198e301 | d11402e1 |
| --- | --- | --- |
| `real-storm`, gap p99 in ms | 420, 409, 369 | 388, 384, 429 |
| `zone-cut` with 400 rooms and a cut of 7 s, gap p99 | 70, 68, 66 | 69, 67, 66 |
| Its longest gap | 70, 68, 69 | **301, 300,** 70 |
| Its ack p99 | 698, 635, 535 | 748, 731, 684 |

The gaps of 300 ms hit one or two people in a thousand, and are no regression. With 160 rooms on four cores, b198e301 had one of 331 ms in one run of four, and a later build had them in 2 runs of 17.
They were in video alone, and packets of the new epoch had come at once. We take it that a viewer needed a keyframe just after her layer's last, which is 300 ms of waiting. Ten runs with a trace for that caught no case.

## Wrong guesses

- **That the clients' own retries were all of it.** With those cured, the queue at twice the quiet rate still never emptied. A capture showed the rest. Each client reported its longer round trip, and each report had its whole room sent a new list of poor connections.
  A first cure took a rise of 300 ms for a leap. Then 115 people whose round trips fell just inside that were called `fair`, and their rooms were sent about 2,000 messages a second.
- **That the gateway must notice that it hears no clients either.** The ration made that needless, and it was not built.
- **That a ration could follow the present number of clients.** It then falls as they leave, and a third were still there after 13 s. It follows the most that there were.

At commit 53080d5d†, all 18 runs were within their limits again. They were calm after 2, 2 and 1 s at three times the quiet rate, and after 8, 8 and 3 s at twice, in each of three rounds.

**b198e301's clients stay at 6.8 s,** with 7,414 dials, when all servers are new (commit d6508794†, one run). We counted the packets toward the gateways, of which the queue passes 12,300 a second. In the third second those clients sent
1,750 SYNs, 1,700 resets of dials that they had already given up, and 1,300 other packets on new connections. That is 30% of all, and without it the queue would have been shrinking. They dial whenever a pong takes 300 ms while a request waits,
and the kernel answers a SYN before a gateway knows of it. A gateway could only drop every SYN while it suspects a jam. That would also shut out people whose own gateway has died, so we did not build it.

**What is left is TCP's.** Every connection that sends in the first seconds repeats its segment three or four times before its timeout has grown, and each copy is acknowledged. That is about 3,000 repeats a second each way at first, and most of the time to calm at twice the quiet rate.

## What it costs

| | Before | Now |
| --- | --- | --- |
| A request behind a frozen gateway, until the next dial | 0.6 s | 1.5 s. Behind a balancer that picks the frozen one again, each further try comes later too |
| Somebody with a standby and no media, whose worker, standby and gateway all fail | 1.5 s | About 3.6 s, by the timeouts |
| An idle client of a large gateway hears of an outage | At once | Within 10 s |
| A LiveKit client leaves a large gateway that is cut off | Within 2 s | Within 13 s, since its exit earns no credit |
| A link that TCP's back-off has stalled is replaced | 1.2 s | 1.25 s and a handshake |
| A standby turns to a client's second pair | 5 s after a routine check | 12.5 s |
| Others see that an idle person's connection has become slow | Within 5 s | Within 15 s |

Stopped media, and everybody without a standby whose worker has been unheard for 1.2 s, keep their waits.

## The rules that were kept

| Who | Holds back |
| --- | --- |
| A client | It [waits longer](../docs/protocol.md#timeouts) for a pong while no handoff can be missed, and blames its worker only after its gateway has answered promptly |
| A gateway | It sends 50 clients a second away, and two more for each who has gone within 500 ms. After 3 s of trouble it sends 200, or if it is cut off a tenth of them. It keeps a silent link to a worker until a fresh one answers, or for 5 s |
| The store | While most clients suffer on over a fifth of the workers, and not just in one zone or host of several, none counts as [impaired](../docs/placement.md#sick-workers) |
