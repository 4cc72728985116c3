# LiveKit's clients

## The problem

Tried as a newcomer would try it, lantern lost to LiveKit mostly for its clients: it had none for phones, no React components, and bots only in Go. Speaking LiveKit's protocol brings all of those.
But those clients assume one server process for the whole call. They renegotiate SDP for every track, and they send chat and RPC over data channels, inside the DTLS connection that our workers throw away once they have its keys.
In an earlier trial, every handoff left a data channel that took messages for 38 s, with no error and no delivery.

## The design

```
client ── WebSocket ───────────────────────────▶ gateway: the call, DTLS, SCTP
       └─ SRTP and DTLS ──▶ relay ──▶ owner ── DTLS, on the session's link ──┘
```

A gateway runs a *call* for each client. To the room, that is one of our own clients, so no rule is written twice. The room gained five general things: DTLS that ends in a gateway, payload types that can be added late,
a hidden stay that receives for another, attributes on tracks, and tokens whose attributes can be edited.

LiveKit's Go module would have brought dozens of others, so the messages are written from their field numbers. Its API key and secret are a token key's name and secret, which left no setting to add and no second rotation.

### Where DTLS ends

These were reasoned about, and only the last was built.

| Option | For | Against |
| --- | --- | --- |
| In the worker, with SCTP's state in the log | No further process matters | A write for every acknowledgement, and an SCTP of our own |
| In the relay | The shortest way for data | A relay would hold keys, need tokens and sessions, and lose calls when it restarts. Without a relay there would be no data |
| The worker shakes hands, and exports the state to the gateway | The trial did this | A crash in mid-handshake fails the join, and state that is resumed twice repeats its nonces |
| **The gateway shakes hands, and gives the owner the SRTP keys** | No new port, and the same code with or without a relay. DTLS state never moves | Data takes two more hops, and a gateway knows its clients' SRTP keys |

Data stops while a room has no owner, but it goes through the log, so it would stop anyway. The gateway holds its last flight until the keys have committed, as a worker does.
It gives them to one owner, once. If that owner's successor lacks them, the client joins again, since a lost log might hide that they were used.

### Two peer connections

A participant has one transport, in the log, the forwarder and the relay. A second set of keys would have touched all three. So the second connection is a second, hidden participant. It costs a seat and a copy of the feed.

### Slots

**A wrong guess:** that these clients should be *unsignalled*, as WHEP players are, and keep their SSRCs. Each crash moves an idle video slot on by 14,336 indexes, so after five its first packet would have a rollover count that no receiver can guess.
They do have signalling, so their slots roll as our own clients' do: the call renegotiates, and then confirms. A test plays eight crashes, and then uses a fresh slot.

The talker slots are not used, because LiveKit's apps expect one audio track for each person. With over 32 microphones, a new talker was heard after 52, 236 and 418 ms.

## Through a relay, or direct

Both are built, and both stay: a cluster without a relay takes the second path, in which each handoff asks the client to resume and restart ICE. `TestMeasureEachProcessFailing` made each fault three times for each of four clients, with two gateways behind a random balancer.
These are the ranges of the longest gaps, in ms:

| Fault | Relayed: media | Data | Direct: media | Data |
| --- | --- | --- | --- | --- |
| Worker killed | 57 to 195 | 62 to 215 | 181 to 1,513 | 352 to 2,755 |
| Worker frozen | 122 to 280 | 142 to 400 | 169 to 1,395 | 238 to 2,820 |
| Worker drained | 43 to 163 | 71 to 233 | 59 to 558 | 400 to 3,240 |
| Gateway killed | 241 to 1,958 | 404 to 4,620 | 231 to 2,005 | 335 to 2,777 |
| Gateway drained | 270 to 1,675 | 203 to 958 | 469 to 2,307 | 379 to 2,202 |
| Gateway frozen | 258 to 16,968 | 3,911 to 38,056 | 257 to 16,331 | 4,017 to 36,154 |
| Relay killed | 52 to 299 | 57 to 629 | | |
| Relay drained | 38 to 202 | 56 to 175 | | |
| Relay frozen | 2,519 to 36,564, and once over a minute | The same | | |

In those runs Firefox's relayed picture stood for up to 3,490 ms at a worker's kill or freeze. That was [a bug](bugs/750-media-before-its-answer.md), and the first two rows have its figures after the fix. The direct path was not measured again.

**By the worst gap over any one failure, the direct path wins:** 16 s against over a minute. It is cheaper too. For 60 clients in meetings of four, over 20 s on busy cores, the relay took 5.1 CPU-seconds, the workers 3.1, and the gateway 0.45, with 340 KiB for each client.

**The relay was chosen all the same.** Directly, 17 of 36 handoffs ended in a rejoin, mostly because the resume reached the other gateway, and 4 of 12 drains were over the promised 200 ms. Drains happen at every upgrade, and a frozen relay is rare, and lasts only until its supervisor kills it.

A frozen relay at first cost 10.6 to 11.4 s for three of the clients, which was the wait for a dead data channel. Now, when the owner reports a client as away, the call pings its WebSocket and its data channel, and asks for a resume if only the first answers.
That brought the median to about 4 s. But the kernel sends each new port to the frozen relay half of the time, and the Go SDK needs two good ports at once: one of its calls took seven rejoins. Relays have since learned to [take a frozen one's share of the port](frozen-processes.md), and the table above is from before that.

## Later

A call could at first not leave its gateway. [Now it moves](moving-calls.md), with an SCTP of our own in place of pion's.

## What the clients needed

| Found | Answer |
| --- | --- |
| libwebrtc offers a new section only the header extensions that earlier ones have negotiated, and then refuses its own simulcast offer | Idle and receiving sections accept the MID and RID extensions too |
| Firefox offers the RID extensions as `sendonly`, so it got one layer. So did a Firefox that used WHIP | They are accepted |
| pion answers an ICE-lite offer with `setup:passive`, and then begins the handshake | The gateway is always the DTLS server where it offers |
| The Go SDK fails if the answer comes before it has applied its own offer | That answer waits for its first message |
| pion's SCTP sends heartbeats that its own receiver rejects | The probe is an empty data packet |
| A browser sends what it held back during a resume only if it is told a sequence number, and then repeats what was on its way | The call tells it, and drops copies |
| `rtc-node` stopped showing received video after it published, in 11 of 40 joins | It decoded on, by its own statistics, and did the same in 3 of 40 on LiveKit's server. Reopening its stream and publishing later did not help. At 200 kbit/s without simulcast, 40 of 40 worked |
