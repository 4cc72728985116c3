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
3. **Answers.** A new owner says that it has no way to the client yet. The relay that has heard the client replies with an empty packet, and the owner starts to send.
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

**Room for data channels.** They must end in a process that outlives the worker. The relay sees each packet's first byte, so DTLS records of a flow can go to another address than its media, and an announcement can name that address. None of it is built.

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
