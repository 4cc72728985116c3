# The relay

The problem: a standard WebRTC client cannot be told of a new worker. In a trial with ffmpeg, GStreamer, libdatachannel, MediaMTX and two browsers, a second
candidate at a standby moved only Chromium, after 3.6 s. A throwaway relay that followed the room's owner carried all of them through a kill. The same relay, over TCP, was also
the quickest way through a crash for a browser without UDP: 60 ms of audio lost, against 399 with ICE-TCP at the worker and 463 with TURN.

What the trial left open, and what any design had to meet:

- ffmpeg 8.0 and GStreamer never send a check once they are connected. A relay that takes one over sees only SRTP from an address that it does not know.
- ffmpeg exits at the first "port unreachable".
- Nothing may grow as workers times relays, and media must flow through a store outage and without any gateway.

## The design

```
client ── UDP, ICE-TCP or TURN ──▶ relay ── the same packets, behind a header ──▶ owner
                                   relay ◀── "I serve this transport, in this epoch" ── owner, every 250 ms
```

**The owner announces, as it would nominate a client.** The relay has no link to the store, to a gateway or to a worker, and never looks anything up. There are three mechanisms.

1. **Announcements.** For each transport that may use a relay, the owner sends the transport's id, its ICE passwords, the epoch, a random flow id, and the client's address once it knows that.
   They go by UDP from the media port to every relay behind the client's address, sealed under a shared secret: at once when something changes, and otherwise every 250 ms. The highest epoch wins.
2. **A tunnel.** A client's address joins a flow by an authentic check. From then on all its packets pass, STUN too, behind a header of the flow id and that address. The worker's own ICE answers the checks and
   chooses the path, as for a direct client. The flow id is new with each owner, and is known only from a sealed announcement. So it is both the epoch gate and the proof that a packet is the owner's.
3. **Answers.** A new owner says that it has no way to the client yet. The relay that the old owner sent through replies with an empty packet, and the owner starts to send.
   An owner of an older epoch is told that it has been superseded, and stops announcing for good.

The log gains one bit, `Transport.relayed`. ICE credentials are those of [standbys](standbys.md), whose ufrag begins with the transport's id under every owner.

| Case | What happens |
| --- | --- |
| A worker crashes or pauses | The successor announces when it starts. Relays then drop the old flow id, and ignore the old epoch's announcements for 5 minutes after the last one of a later epoch |
| A drain | The same. The old owner has stopped by then, and the relay passes on what is left in its sockets before it switches. The successor keeps what it sends until the answer comes. What the client had on its way goes by the drain's own relay |
| A relay crashes | The others behind the address have the flow and the client's address already. The owner sends to whichever brings the client's next authentic packet |
| A relay is upgraded | The new one listens to workers for 625 ms, and only then binds the shared port. The old one stops taking packets, and goes on sending until the owners have followed. The port is never closed |
| A relay stalls for 500 ms | It drops what workers sent meanwhile, and listens for 625 ms before it sends again |
| The store or every gateway is down | Nothing: neither has a part |
| Somebody leaves or is removed | The owner stops answering checks, so the client's consent lapses. The relay is not told. A message for that could overtake a successor's first announcement, and lose the address of a client that never checks |
| A check is replayed from another address | That address joins the flow, and gets an answer. The owner moves a relayed client only for fresh SRTP or SRTCP, which is at least as good as a fresh check, and needs no password of the client's |
| Somebody sends his own check in another client's name | An address stays with the flow whose owner sends there |

**Growth.** An idle worker sends nothing. Each flow is announced to the relays of one *pool*, which are those behind one address. A large cluster has many small pools, and a transport's id picks its pool.
So the cost is flows times the size of a pool, whatever the size of the fleet.

**Where P3 ends.** One relay lets nothing of an epoch out after anything of a later one. A relay that takes a client over must not send for an owner that another relay has already seen replaced. It confirms the owner by having listened:
every owner is heard twice in 625 ms. That fails only if the client moves to a relay that hears the old owner and not the new one. Asking the store would close that case, but a relay that cannot reach the store cannot tell a partition from an outage, and would
have to keep its viewers dark for as long as an outage lasts. Such packets are also 2,048 indexes behind the successor's, so the client's replay window drops them.

**Data channels** must end in a process that outlives the worker. That is [a gateway](livekit.md), and the relay has no part in it.

## Cost

The target was 1.3 times a bare loop. `internal/relay/bare` is that loop: the same sockets, batches and 1 ms of rest, one map lookup toward the worker and none toward the client.
`scenarios/bench/relay-cost.yaml` sends 193,000 packets a second to 860 people. On 32 cores, in turns, in CPU-seconds over 18 s:

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Four bare loops | 31.4 | 27.5 | 26.5 |
| Four relays of one loop | 33.0 | 28.0 | 29.8 |
| Ratio | 1.05 | 1.02 | 1.12 |
| One relay of four loops, sharing one port toward workers (16402f65) | 26.4, **78% delivered** | 27.2, 7 long gaps | 30.5, 172 long gaps |
| The same with a port for each loop (3cad9b36) | 30.4, 11 long gaps | 27.4 | 32.2 |

The first version was within the target, so nothing was tuned. At a twentieth of the load on one core the ratios were 1.10, 1.06 and 1.00.

**A wrong guess:** that `SO_REUSEPORT` would spread the work. It hashes addresses and ports, and a worker sends from one. So two workers used two loops at most, and in one run seemingly the same one.
Now each loop sends from a port of its own, and the worker answers there. A filter that steers by flow id would have kept one port, but on one machine it sees only the first packet of a segmented send, and would reorder the others.
The price is that a NAT between relays and workers needs `--loops 1`.

The 11 long gaps in one run with four loops are unexplained. That run's machine was the most disturbed of the three. At the time, every change of the table also had one thread empty all loops' sockets while they waited.
Now only a takeover does that, on all cores, and once for all announcements that wait. That change has not been measured at full size.

## Faults

`scenarios/relayed.yaml`, with 85 people on three cores and loopback. The longest gaps in two runs, in ms:

| A worker's kill | Pause | Drain | A relay's kill | Upgrade |
| --- | --- | --- | --- | --- |
| 69, 67 | 155, 134 | 82, 42 | 347, 379 | 59, 50 |

A relay's kill costs a listener the 300 ms after which its client sends a check. With both relays down for 8 s, no worker was failed, but the clients' complaints moved the 14 rooms 20 times.

## No UDP

A transport is either direct or relayed, and a client changes over with the `reconnect` that it already had.

| Other ways | Why not |
| --- | --- |
| Offer every client the TCP candidate, and leave it to ICE | Every participant of the fleet would be announced, and could hold an idle connection. In the trial Chromium took 3.6 s to move to another pair, and Firefox never did |
| Ask for the relay by an unlogged message, and restart ICE | It keeps the keys and needs no store. But a successor would not know of it until the client's resume, and a browser that has given up control of ICE would have to be controlled through the relay |

The hard part is knowing when. A page cannot send a check at will, and a quiet room, a dead worker in a store outage and a second without Wi-Fi all look like blocked UDP. A new transport would make each of them worse.
So after 450 ms of silence the SDK asks the *owner*, through the gateway, for a probe: three RTCP reports, and a `Route` that says so. It turns to the relay only if the Route comes promptly and the reports do not.

Sound was back after losing UDP in 0.93 to 1.10 s in Chromium and 0.92 to 1.27 s in Firefox, over five calls each and both directions, on loopback with three busy cores. With coturn it had been 8.2 s.
A real path adds about seven round trips. At a join the SDK gives UDP 2.5 s.

Mistakes on the way:

- The SDK first judged "steady" from the last time that frames *began*. Chromium then took 2.8 s, since a later change of the connection's state had reset that. It now judges when they stop.
- A TURN allocation has no socket, so its address is made up. The first version told the client one and the worker another. Chromium took the difference for a peer-reflexive candidate, and ranked TURN above everything.
- The Go client at first did nothing at a handoff behind a relay. Video then took up to 367 ms after a kill, against 70 directly: the successor's request fell within 300 ms of an earlier keyframe, and was ignored. With the keyframe that a direct client makes unasked, it is 102.
- A new address's first check was passed to another goroutine, so a ClientHello right behind it would have been dropped. The loop now waits for the table.

## What a review found

| Attack | Answer |
| --- | --- |
| A zombie announces for ever, so any relay that restarts while its successor is silent believes it | Relays tell it, and it stops |
| A viewer that only sends checks never leaves a dead relay | A check from the same address through another relay moves the path |
| A relay is frozen for 350 ms with the old owner's packets in its socket, while another answers the successor. 34 old packets then reached a viewer after new ones | Only the relay that the old owner used answers |
| A client that restarts on the same port is locked out while its old stay lasts | The address is freed after 10 s of silence |
| The owner and every relay die together, and a client that never checks is lost | Open. Its address could go into checkpoints, as a hint |

## Designs that were not chosen

| | Why not |
| --- | --- |
| The relay follows the store's directory, as a gateway does, and finds the room in the ufrag | Every relay holds 40,000 rooms and hears every claim. A relay that starts in an outage knows nothing. It still cannot place SRTP from an unknown address, so announcements would be needed as well. And a drain's claim commits long before its successor is ready, so the directory switches too early |
| The client's address in the room's log | A new relay would have to search all logs, and a NAT's new mapping would need the store |
| A relay asks all workers about an unknown address | Any stranger's packet would fan out to the fleet |
| Relays tell each other of their clients | A second protocol, and a lone relay that restarts has nobody to ask |
| TLS links between workers and relays | Workers times relays, or a dial in the middle of a takeover. The authority's key is forgotten once it has signed, so a fifth certificate would also need a rotation in every existing cluster |
| The relay answers checks itself | It would then choose paths, need to be told who has left, and report addresses to the owner: three more messages, and ICE written twice |
| One socket for each flow toward the worker, as in TURN | No header, but no batches either, and a port for each client |
| A relay in the gateway | A gateway's crash or upgrade would then interrupt media |

## How a relay confirms an owner

A relay confirms an owner by listening, and not by asking the store. It waits 0.6 s before it sends, when it starts and after a stall, and any relay that hears both owners makes the old one stop announcing.
A relay that has served a client for a successor also tells the pool's other relays, every 250 ms. One that has stood still for 60 ms reads the announcements that wait before it sends the packets that do.
