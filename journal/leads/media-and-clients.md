# Suspicions about media and clients that did not hold

- **A client that sends no reports gets a new SSRC at its first crash.** It does, once its slot has had some 16,000 packets: nobody knows how far it has counted, so the jump could break P5.
  It loses nothing, since the new SSRC is in the route that it needs anyway, and video restarts on a keyframe. `TestAViewerThatSendsNoReportsHasItsPictureAfterACrash` holds that.
- **A late frame that is carried across a drain lands in another talker's stream.** An audio slot forgets its segments when it changes hands, and a late packet never takes a slot.
- **`replaceTrack` that never settles, a broken negotiation that is kept, MIDs that are used up.** See [bug 51](../bugs/051-firefox-swaps-mids.md).
- **Stale talkers, an outdated `Participant`, `Captured` after a suspend, a leftover `reconnect`.** See [bug 95](../bugs/095-go-client-leftovers.md). The recorder's are in [96](../bugs/096-recorder.md).
- **Talkers on several loops, a pinned slot's rolls, keyframes by subscribing again, relays that never end.** See bugs [73](../bugs/073-lone-recorder.md) and [74](../bugs/074-two-drains.md).

## Not settled

The example's long test, which is no part of CI, once found a recorded tab's picture and sound 490 ms apart at the 90th percentile, where it allows 125. The next run had 72.
Both had three browsers on four cores. It was not traced, nor compared with a build from before [sound passed a sender's transform](../bugs/048-unmute-after-a-crash.md).
