# Standbys

The problem: in real browsers 80 ms away, a silent failure froze video for about 400 ms. Only 76 ms of that was detection.
A notice through the gateway and an ICE restart took about 100 ms more, and the rest was a keyframe and the way there and back.
In a test rig, Chromium and Firefox both moved to another worker with no help from the page, if they had a checked
ICE pair to it and it nominated that pair. This entry is about turning that into a product.

## The design

```
store ── "B stands by, at these addresses" ──▶ owner A ── Route ──▶ client ── checks ──▶ B
                                                                    client ◀── a check every 15 s ── B
A fails. The store claims the room for B.                           client ◀── nomination, media ── B
```

There are three mechanisms.

1. **Credentials that any worker can verify.** So a standby needs to be told nothing, by anybody.
2. **A table of checked pairs in each worker,** for transports that it does not serve. A peer that starts takes its entry.
3. **One rule in the client:** when a Route names other workers than the last, check them all. Send to whoever has nominated with the highest value.

Nothing is added to the log, and workers say nothing new to each other. A `Route` gains `nominates` and `standby_addresses`, and the
store tells an owner its room's standby, with that worker's media addresses.

### Credentials

```
ufrag    = base64(room ‖ transport ‖ epoch)      8 bytes each, 32 characters
password = base64(HMAC(workers' key, ufrag))     24 characters
```

`room` is a hash of the room's name. `transport` is a hash of the participant's id and identity, the transport's counter and its certificate's fingerprint,
all of which are in the log. Each owner still hands out new credentials, so a released client restarts ICE as it always has. But a peer is found by the first
16 bytes alone, and any worker can compute any password. So **every owner's credentials stay good under all later owners.** A WHIP or WHEP client, which can be told
nothing, just keeps its first, and a relay reads the room from the ufrag.

The password is known to workers, to the client, and to the gateway that passed the Route on. The store and readers of the log never learn it.
It opens no media, which takes the SRTP keys. Somebody who has left can still get answers to checks from any worker, but only of the kind below, which no stock client sends.
All keys in the ring verify, so a rotation breaks only a client that is given no Route between the new key's start and the old one's removal.

A controlling worker also needs the *client's* password, which a browser draws anew at each ICE restart. But the page writes the worker's ufrag into
the remote description itself. So it appends its own password there, masked, with a count of its restarts:

```
USERNAME = ufrag ‖ generation ‖ mask(client's password ‖ "AA") ":" client's ufrag
```

The generation is 3 base64 digits. The mask adds, digit by digit and modulo 64, the bytes of SHA-512(worker's password ‖ generation ‖ client's ufrag).
The two zeros expose a check that Chromium sends in the middle of a restart, with its new ufrag and the old suffix. That one is ignored.
**A check with this suffix comes from a client that wants to be controlled. Any other gets ICE-lite, exactly as before,** and is never sent a check.

| Other ways to get the client's password | Why not |
| --- | --- |
| In the `Transport`, and so in the log | A write at each restart, so none works in a store outage. The standby must follow the log |
| By signalling to the owner, which tells the standby | Two more messages, a link between most pairs of workers, and a race with the first check |
| The page sets its own password by editing its offer | Firefox ignores that, and Chromium is removing it |

### The standby

A worker that gets an authentic check with a suffix, for a transport that it does not serve, answers it and sends a check back. That is how it learns the
client's address, as the client's NAT or TURN server maps it *toward this worker*. It then checks every 15 s, which holds the mapping open, and forgets a pair that
misses three checks in a row. It sends nothing else, has no keys and holds no index. The table is bounded, and an entry has at most 8 pairs.

A worker does not serve a transport if its room has been drained away, or if the ufrag's epoch is above its own. So a former owner, even one that
does not know it yet, can be its successor's standby.

### Nomination

An owner nominates with `USE-CANDIDATE`, which Firefox needs, and the attribute `0xC001`, which Chromium needs. It sends media on the pair from that moment.

- **The value** cannot be the epoch, which has 64 bits and leaps. It is the epoch's *rank*: the number of claims since the transport's keys were logged. The log has that already,
  since it picks each epoch's SSRCs, and it allows for claims in a lost history. The rank fills the upper 20 bits, and the owner counts its own nominations in the lower 12.
  A zombie's values are all below its successor's.
- **Firefox** ignores the value, and takes a nomination only of a pair of higher priority. The page therefore ranks the standby above the owner. That also keeps Chromium from pruning the standby's pair.
- **A lost nomination** is sent twice at first, and again after 20, 40, 80 and then every 160 ms, until it is answered. Browsers play media from a checked pair meanwhile, so only the uplink waits.
- **Which pair:** the newest generation's, and of those the one that the client ranks highest. With no path yet, the owner nominates the first that it sees. Otherwise it moves only to a pair that has answered a check of its own.
- **A replayed check,** from whatever address, therefore gets one answer and three checks, and moves nothing. It cannot push out a pair that has answered. It is no sign of presence.
- **A replayed nomination** has a value that the client has seen already.

### The client

| A Route comes | The client |
| --- | --- |
| With the same workers | Does nothing |
| With another standby | Checks it. A browser needs an ICE restart for that, with both workers listed; media stays on the old pair until the owner nominates the new one |
| Whose owner was the standby | Has usually been nominated already. If it still has not been after 150 ms, it restarts ICE |
| With any other owner | Restarts ICE at once, as before |

A client that was nominated makes no keyframe unless it is asked. The Go client keeps a second socket for the standby, so that it can still stop listening where a failed owner sends.
After a crash the nomination carries the proof of succession, so that this works, and the zombie is stopped, with no gateway.

**Straying.** A browser that believes itself controlling would choose the standby, as the better pair. So its first description is an offer in the worker's name, and a standby answers
a check that claims control with error 487. A controlled Chromium leaves the nominated pair only when that has been silent for over 2.5 s, and returns when it is heard again. The standby drops the media
meanwhile. An owner also nominates again whenever a check claims control. None of that needs the store.

### Cases

| Case | What happens |
| --- | --- |
| Crash | The claim goes to the standby. Its peers take their entries from the table when they start, and nominate. The first flight has the nomination, the requests to publishers and any media |
| The standby is missing, dead or stale | The room goes elsewhere, or the table has no pair. Clients restart ICE, as before |
| Drain | The same, but peers start only once the successor holds the handoff state. Nothing is relayed toward a nominated client, and its own packets are for one round trip |
| Store outage | No claim, so no takeover. The standby goes on checking, since nothing that it does needs the store. Clients can restart ICE and be nominated by their owner |
| A crash after an outage | The client may have been told of SSRCs and sequence numbers that the log lacks, and its resume brings them. So somebody whose logged progress is over 3 s old is nominated only when her resume has come |
| TURN | The standby's pair uses the allocation that the owner's does, so a crash needs no new one. The restart for the next standby makes one, while the old one still carries the media |
| Released clients | They ignore the new fields, and send no suffix |
| An upgrade | `nominates` is set, and standbys are named, only once the upgrade is finished. A connection that began before stays ICE-lite for its life, since a browser cannot give up control for good |
