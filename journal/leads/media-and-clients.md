# Suspicions about media and clients that did not hold

- **A late frame that is carried across a drain lands in another talker's stream.** An audio slot forgets its segments when it changes hands, and a late packet never takes a slot.
- **`replaceTrack` that never settles, and a broken negotiation that is kept.** See [bug 51](../bugs/051-firefox-swaps-mids.md).
- **Stale talkers, an outdated `Participant`, `Captured` after a suspend, a leftover `reconnect`.** See [bug 95](../bugs/095-go-client-leftovers.md). The recorder's are in [96](../bugs/096-recorder.md).
- **Talkers on several loops, a pinned slot's rolls, keyframes by subscribing again, relays that never end.** See bugs [73](../bugs/073-lone-recorder.md) and [74](../bugs/074-two-drains.md).
- **Two replayed packets may force a new transport** after a crash (`refusals.persist`). A model read that in the code, and nobody has run it. It takes recorded packets and a forged address, and would cost a handshake.
- **Each crash puts about two recorded audio frames 1 ms apart.** By reading: a successor starts a slot 35 ms and a frame ahead (`takeover.go`), and the client learns that from its next report. That is the step back which `Frame.Captured` documents, and the recorder keeps both frames.
- **Seen once or not ruled out, and not followed up:** an unreadable picture after 3 of 32 mutes of Firefox's simulcast, which may have been the tester's reader; a canvas under `transferControlToOffscreen` that is drawn once is published black, where 024a566 shows nothing.
- **Seen by a model that tested floods, and not followed up:** a flood of 400,000 packets a second followed another room to its next worker, once. Such a flood also gets joins refused as `FULL` in a fleet of two workers.
