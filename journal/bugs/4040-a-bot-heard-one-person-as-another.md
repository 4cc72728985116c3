# 4040: a bot heard one person as another

**Found by** a model that ran LiveKit's real clients and agents through faults.

**Showed as** a bot on `rtc-node` that got Zoe's voice twice: on her own track, and on that of somebody who was silent, or who had kept her track from the bot. It took a 33rd microphone, or one limit on who may subscribe.

**Cause.** A section that had rested for one description was given to the next track. The Rust SDK ends a subscription only when the track is unpublished or its app unsubscribes, so the app's stream stayed on that section. The SDKs for Android and Flutter have no handler for an idle section either.

**Fix.** For every SDK but `livekit-client` and Go's, a section stays reserved for its track until one of those two things happens, and the track returns to it. Only the slot is shared. Reservations are in both descriptions of a call.
They need a bound, since a bot in a large meeting would otherwise get a section for everybody who has ever talked. Beyond 32 of a kind, the client is told that the oldest track has been unpublished and published again. LiveKit's own server reuses a section after that too.
Doing so at once for every track would have needed no reservations, but an app that keeps its stream after an unpublish would then meet the bug in every crowd.

**Tests.** `TestASectionGetsNoOtherTrackWhileTheClientHoldsItsLast` and `TestASectionIsReusedAtLastOnceItsTrackHasBeenUnlisted`.

**Cost.** Up to 32 more sections of each kind in a description, and about 15 bytes of her token for each. An offer may now have 256 sections, where it was 128.
