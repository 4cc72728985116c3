# 4320: an older livekit-client never left VP9

**Found by** a model that tested clients, before scalable VP9 was released.

**Showed as** a viewer on the Go SDK who had no picture of a camera on `livekit-client` 2.15.4. The last release had that camera send VP8.

**Cause.** The change to VP8 needs an offer, and the request for one came only with LiveKit's single peer connection. An older client ignores it.

**Fix.** VP9 is listed only for a client with one peer connection, for `livekit-client` from 2.15.9 on, and for the Rust SDK, which offers nothing else. The others send VP8 in simulcast, as before.
A resume would also have brought an offer, but the camera would then have had one size for good.

**Test.** `TestVP9IsListedOnlyForAClientThatCanLeaveIt`.

**Cost.** A phone with two peer connections sends no VP9.
