# 4047: a camera of rtc-node was published to nobody

**Found by** a model that wrote apps and bots as LiveKit's users do.

**Showed as** a `publishTrack` in VP9 or AV1 that succeeded, while the room had no such track and no log said why.

**Cause.** The Rust SDK offers only its app's codec, and names that in its announcement only for a track in several layers. VP9 was taken only if it was named, and AV1 never. The gateway then ended the track, which that SDK ignores.

**Fix.** A track that names no codec, and offers only VP9 or AV1, is taken in that codec. One that names a codec which the room does not take is refused at its announcement, where the SDK fails the publish. Every refusal is logged.
A track in H.265 with one layer can still be refused only after its offer, so only the gateway's log shows that.

**Test.** `TestATrackOfTheRustSDKIsTakenOrRefusedAtOnce`.

**Cost.** None.
