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

1. **Credentials that any worker can verify.** So a standby needs to be told only the room's name.
2. **A table of checked pairs in each worker,** for the rooms that it stands by for. A peer that starts takes its entry.
3. **One rule in the client:** check the workers that a Route names, and send to whoever has nominated with the highest value.

Nothing is added to the log, and workers say nothing new to each other. A `Route` gains `nominates`, `standby` and `standby_addresses`.
[docs/protocol.md](../docs/protocol.md#standbys) has the formats.

### Credentials

```
ufrag    = base64(transport ‖ epoch)             16 and 8 bytes
password = base64(HMAC(workers' key, ufrag))
```

`transport` is made of hashes of the room, the participant, the transport's counter and its certificate, all of which are in the log. Each owner still hands out new credentials,
so a released client restarts ICE as it always has. But a peer is found by the first 16 bytes alone, and any worker can compute any password. So **every owner's credentials stay good
under all later owners.** A WHIP, WHEP or relayed client gets epoch 0, and so the same ones from every owner.

The password is known to workers, to the client, and to the gateway that passed the Route on. The store and readers of the log never learn it. It opens no media, which takes the SRTP keys.
All keys in the ring verify, so a rotation breaks only a client that is given no Route between the new key's start and the old one's removal.

A controlling worker also needs the *client's* password, which a browser draws anew at each ICE restart. But the page writes the worker's ufrag into
the remote description itself. So it appends its own password there, masked, with a count of its restarts. Two zeros under the mask expose a check that Chromium sends in the middle of a restart,
with its new ufrag and the old suffix. **A check with this suffix comes from a client that wants to be controlled. Any other gets ICE-lite, as before,** and is never sent a check.

| Other ways to get the client's password, none of them built | Why not |
| --- | --- |
| In the `Transport`, and so in the log | A write at each restart, so none works in a store outage |
| By signalling to the owner, which tells the standby | Two more messages, a link between most pairs of workers, and a race with the first check |
| The page sets its own password by editing its offer | The standard forbids it, and browsers are closing such edits off |

### The standby

A standby answers an authentic check with a suffix, and sends a check back. That is how it learns the client's address, as the client's NAT or TURN server maps it *toward this worker*.
It then checks every 15 s, which holds the mapping open. It repeats a lost check after a round trip, and forgets a pair that misses eight. It sends nothing else, and holds no index.

A check whose ufrag has a later epoch than the worker's own goes to its table, and not to its peer. So a former owner that still relays can be its successor's standby.

### Nomination

An owner nominates with `USE-CANDIDATE`, which Firefox needs, and the attribute `0xC001`, which Chromium needs. After a crash it sends media on the pair from that moment.

- **The value** cannot be the epoch, which has 64 bits and leaps. It is the epoch's *rank*: the number of claims since the transport's keys were logged. The log has that already,
  since it picks each epoch's SSRCs, and it allows for claims in a lost history. The rank fills the upper 20 bits. In the lower 12 the owner counts its changes of pair, and stops at 4,095.
  A zombie's values are all below its successor's.
- **Firefox** ignores the value, and takes a nomination only of a pair of higher priority. The page therefore ranks each worker above all before it. That also keeps Chromium from pruning the standby's pair.
- **A lost nomination** is covered by a second copy, and then repeated after a round trip, and at doubling intervals. Browsers play media from a checked pair meanwhile, so only the uplink waits.
- **Which pair:** the newest generation's, and of those the one that the client ranks highest. With no path yet, the owner nominates the first that it sees. Otherwise it moves only to a pair that has answered a check of its own, or brings fresh media.
- **A replayed check,** from whatever address, therefore gets one answer and three checks, and moves nothing. It is no sign of presence.
- **A replayed nomination** has a value that the client has seen already.

### The clients

The Go client stays ICE-lite toward its owner, so a join costs what it did, and is controlled only toward the standby. After a crash the nomination carries the proof of succession,
so the zombie is stopped with no gateway too. We had planned a second socket for the standby, so that the client could go on closing the one that a zombie sends to. But every user of `Config.Listen`
took the newest socket for the one in use, and it would have doubled the ports of a load generator. The client now drops a failed owner's datagrams by their source.

Browsers took four tries:

| Try | What happened |
| --- | --- |
| One path for both: an ICE restart that lists owner and standby, with error 487 for a check that claims control | It worked in both. But a trace showed Chromium claiming control after every restart, for two round trips. While it has control it prefers a live standby, and prunes its owner |
| Chromium: a restart of only the *worker's* side, which lists only the standby | It keeps its role, its sockets and its TURN allocations. Listing the former standby again with priority 8 removes that, for which there is no API. But after one full restart, as the fallback, each later offer made it claim control again |
| Chromium never restarts by an offer of its own. The fallback is one-sided too, and a change of network is an offer in the worker's name | It never claims control. But when a room came back at the same address, the gap was 1.2 to 2.1 s: Chromium replaces any pair but the one that it is using |
| **The same, with new sockets for the same address** | Chosen. That gap is 0.2 s |

Firefox checks nothing new once it is connected, so it keeps the first way. The rig had its owner wait until the standby's pair was checked. That is not needed:
the standby ranks higher, so Firefox has begun to check it before the owner can nominate. Both begin by answering an offer with no media, to start out controlled.
No one such offer suits both, since Chromium insists on a bundle and Firefox refuses an empty one.

**Straying.** A controlled Chromium leaves the nominated pair when that has been silent for some seconds, and calls that connected. The standby drops the media.
The SDK then restarts ICE toward the owner until it is nominated, which needs no store. It does not while it has no signalling, since the standby may have taken over.

### Cases

| Case | What happens |
| --- | --- |
| Crash | The claim goes to the standby. Its peers take their entries from the table when they start. The first flight has the nomination, the requests to publishers and any media |
| The standby is missing, dead or stale | The room goes elsewhere, or the table has no pair. Clients restart ICE, as before; browsers 150 ms later if they expected a nomination |
| Drain | Peers start once the successor holds the handoff state. The old owner relays until the nomination is answered, which is one round trip |
| Store outage | No claim, so no takeover. The standby goes on checking, since nothing that it does needs the store |
| A crash after an outage | The client may have been told of SSRCs and sequence numbers that the log lacks, and its resume brings them. So for 10 s after an outage of over 2 s, a client is nominated only when its resume has come |
| Released clients | They ignore the new fields, and send no suffix |
| An upgrade | `nominates` is set, and standbys are named, only once the upgrade is finished. A browser's connection that began before stays ICE-lite |

## What the review of the design found

Two models that had not written it attacked the first draft (daaaea17) on paper.

| Find | Change |
| --- | --- |
| A pair can be dead for a while before the standby knows. A drain that sent into it would break its 200 ms | The drain keeps its relay until the answer |
| An owner that stalls before it starts could nominate pairs that were made for a later epoch, and Firefox would follow for good | An entry has its ufrag's epoch, and goes to no earlier owner |
| The same owner would send media to clients that it has not heard from | One that starts 300 ms after its claim waits for the answer |
| With lasting credentials, a released Chromium's checks of an *earlier* owner at the same address would choose the path | An ICE-lite check with an earlier epoch counts only once the client has been reached |
| One participant could fill every table, with transport after transport | 8 entries for an identity in a room |
| A client that misses two handoffs may see the same two workers again | A nomination is expected only from the very next epoch |
| A restarted owner that answers checks as a standby seems healthy | Only a room's standby answers |
| "Progress logged in the last 3 s" as the sign that the log knows all: quiet people are logged every 8 s | The successor goes by the outages that it has seen |

Running it found more:

- A standby that was restarted and named again had the same addresses, so Firefox never checked it. `Route.standby` now changes with each naming.
- Three lost nominations left Firefox unconnected for 11 s, since it never checks a pair twice. There are now eight, and the SDK repeats a restart that leads to none.
- The audit caught a Go client that was nominated before its handshake had finished. It now checks a standby only once it has keys.
- Firefox through TURN alone mostly had no usable pair, and gaps of up to 3.5 s. Its allocations come late, and it then checks in the order of the SDP, so the owner's nomination cancelled the standby's check.
  Lower priorities alone, which we tried first, did not help; listing the standby first did. With one TURN URL, twelve kills over loopback then had audio gaps of 31 to 96 ms.
  With six URLs the sixth kill still cost 13 and 18 s, and that call failed with no standby too. We guessed that each `setConfiguration` adds to Firefox's allocations, but leaving it out changed nothing. The cause is not known.
- From a room's third crash in a row, placement passed over the standby that it had named.

## What it gains

`real-storm.yaml` on an idle 32-core machine, at 05919394, in turns with the same build whose clients ignore standbys. So both have the warm copy of the room and the fetch of missed media. Cells are p50 / p99 in ms.

| | Without | With |
| --- | --- | --- |
| Gap | 519 / 967 (failed: bystanders were hit); 471 / 602; 486 / 614 | 303 / 442; 311 / 457; 291 / 441 |
| Audio gap, p99 | 739; 535; 528 | 219; 230; 224 |
| Until the claim, p50 | 84; 70; 76 | 77; 81; 83 |
| Until ICE is done, p50 | 299; 288; 298 | 145; 146; 146 |
| Workers' CPU, s | 174; 173; 183 | 174; 170; 166 |

The simulated browser follows a nomination at once. Real ones sent their next packet to the successor 1 to 20 ms after it reached them, which is the spacing of their audio.
Of the 145 ms, 80 are the verdict, 40 the way to the client, and 25 the successor's start of 150 rooms. The target of 210 / 320 is missed: the first frame comes at 237, which is one more round trip,
and on these lossy links about 900 tracks still waited for a keyframe.

**Real browsers** (`sdk/js/test/standby.measure.ts`): Chromium publishes 720p to one viewer, both 80 ms away. Cells are median / 95th percentile / longest in ms. These ran in turns on an idle 32-core machine,
at 7cf670fa and bd018cc4, so "after" has the fetch of missed media too.

| Fault | Trials | Chromium video | Chromium audio | Firefox video | Firefox audio |
| --- | --- | --- | --- | --- | --- |
| Kill, before | 27 | 314 / 366 / 368 | 270 / 314 / 319 | 320 / 373 / 395 | 219 / 257 / 269 |
| Kill, after | 27 | 134 / 203 / 218 | 34 / 90 / 120 | 78 / 240 / 252 | 123 / 133 / 133 |
| Pause, before | 27 | 368 / 434 / 435 | 340 / 410 / 414 | 389 / 432 / 435 | 235 / 284 / 308 |
| Pause, after | 27 | 164 / 220 / 251 | 71 / 100 / 120 | 154 / 260 / 261 | 179 / 207 / 228 |

The medians flatter. Fetched media deepens the jitter buffer, and the next fault came 4 s later. The first kill of each call had a median video gap of 167 in Chromium and 145 in Firefox. No pause was a first fault.

The standby's own part is from one build (about 728622d1), with and without it, on four cores of a busy machine, where video had gaps of 110 to 135 with no fault. Cells are medians of 12, video / audio.

| | Chromium, restart | Chromium, standby | Firefox, restart | Firefox, standby |
| --- | --- | --- | --- | --- |
| Kill | 410 / 339 | 150 / 57 | 345 / 294 | 135 / 135 |
| Pause | 543 / 300 | 199 / 80 | 552 / 416 | 166 / 179 |

## What it costs

| | Without | With |
| --- | --- | --- |
| Chromium's ICE checks, both ways, over one minute | 0.76 kbit/s | 1.86 |
| Firefox's | 0.38 | 0.59 |
| The standby's table, for each client (`BenchmarkStandBy`) | | 570 bytes |
| Making a nomination (`BenchmarkNominate`) | | 1 µs |

Chromium checks each of its pairs every 2.5 s, and a page cannot slow that.
