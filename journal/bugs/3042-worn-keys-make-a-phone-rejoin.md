# 3042: worn keys make a LiveKit client join again

**Found by** the full audit, with seed 1543678794 at 431486df†. Seed 3316230684 showed it again, at the 16th move after a comparison.

**Showed as** `livekit` broken for both standing calls, and `P6 recovery` for the phone that was being listened to. Their gateways logged "the room's owner needs new keys" at an ordinary crash of a worker.

**Cause,** from the servers' logs. The store's nodes had compared logs three minutes before, which leaves keys 15 moves. Each call then had 16 moves, of which the last was a drain, and lost its keys at the crash that came next.
That is the [stated limit](../../docs/limits.md). Our own clients then make a handshake, and the audit excuses it. A LiveKit client can only join again, which neither the manual nor the audit knew.

**Fix.** A client on libwebrtc [makes a new handshake at a resume](../renewed-keys.md), and keeps her seat, her sids and her tracks. That also serves when the owner dies with the store.

**Tests.** `TestACallOutlastsItsKeys` runs Chromium and `rtc-node`, and `livekit/rtc/renewal_test.go` has the orders of events. The simulated phone now restarts DTLS and SCTP as those do, and repeats packets as the Android SDK does.

**Left.** Firefox and the Go SDK still join again. So does a client that loses a reliable packet in the renewal and cannot repeat it.

## The packets in flight

What she sends between the owner's crash and the renewal waits in her SCTP, and the restart empties that. `livekit-client` keeps a copy only until `bufferedAmount` shows that SCTP has taken it, so nothing can be asked for afterwards.
They can be saved only by letting the old association run empty first, and the keys, and so her media, would wait for that. We weighed these by reading, and built none.

| Way | Against |
| --- | --- |
| Wait for her retransmission | A gateway cannot see whether she has anything open, so everybody would wait out a timer that has backed off for as long as the owner was gone. That about doubles a gap of 1.2 to 1.6 s, which breaks P6 |
| Wait only while a gap in her TSNs shows | She is asked to resume before her path is back, and sends nothing new from then on. So no gap shows in time |
| Draw a retransmission by three SACKs | They would have to acknowledge a chunk that has not come |
| Resume twice, first under the old keys | The Rust SDK needs 3.3 s between two resumes |

`TestAPacketThatAHandoffHasLostIsRepeatedBeforeNewKeys` is expected to fail.

We went through these once more, and found no other way. The packet's only copy is inside her SCTP, which gives it up only under the old keys and at a timeout of its own choosing. So any fix makes her media wait for that timeout, and trades this loss for a breach of P6 in every such call.
