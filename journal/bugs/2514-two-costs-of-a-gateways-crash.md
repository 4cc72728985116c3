# 2514 and 2515: two costs of a gateway's crash to a LiveKit client (partly open)

**Found by** a model that killed gateways under three people in Chromium, each of whom sent numbered packets.

## 2514: later packets waited for one that was lost

**Showed as** about 10 s without any of her reliable packets, after her gateway had crashed in a store outage. That had lost nine which it had acknowledged.

**Cause.** The next gateway waited for her SDK to repeat those, for as long as it waits after any resume.

**Fix.** After a crash it waits for 2 s. The finder's scene then had every later packet within its 5.5 s. That wait went again once [a crash lost no packet](../acknowledging-commits.md).

## 2515: a crash in a negotiation is a rejoin (open)

**Shows as** a rejoin, with up to 29 packets lost to each listener. People published a camera again and again while every gateway was killed in turn, and 6 of 9 joined again. A planned stop cost no rejoin.

**Cause.** `livekit-client` gives its resume up just after it begins to restart ICE, with no word from the gateway. If an offer is open then, it first takes its last answer for that offer's, which has other sections.

**No server can prevent it,** by a second reading of 2.26.3. The SDK restarts ICE as soon as any first message has come, and only afterwards sends the sync that has its open offer.
The request for the socket has no offer. An answer as the first message is applied too late, since the SDK tests its signalling state before that has settled, and any failure from there on makes the next attempt a rejoin.
So a call that is a pure state machine does not help: the offer reached nobody who is alive.

**A test has confirmed it, and narrowed it.** A page that drops its next offer makes the race certain. If that offer adds no section, as for an unsubscription, the old answer fits and the call resumes.
If it adds one, for her own track or for more of others' tracks than she has had before, she joins again. The window is one round trip for each such offer. The Rust SDK has the same lines.

| Remedy | Against |
| --- | --- |
| Reject spare sections, so that a new track recycles one and the count stays | A recycled section has a new MID, and by our knowledge of libwebrtc an answer must match those too. Not tried |
| Ask for sections in doubling batches | It makes the window rarer only for others' tracks, and every offer grows by 5 KB for each spare video section. Not built |
| The SDK rolls its offer back, in place of applying the old answer | It is the real fix, and is not ours to make |

The marked test is `TestACrashAsASectionIsAdded`.
