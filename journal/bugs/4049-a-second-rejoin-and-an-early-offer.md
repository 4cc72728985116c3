# 4049: a second try at a rejoin was refused, and an early offer was never published

**Found by** a model that read the sources of LiveKit's SDKs for phones, and gave their habits to `livekit-client`. No phone was run.

**Showed as** a 403 for `rtc-node` after a rejoin whose last flight was lost, which ended her call. And as a camera that her SDK called published, while the room had none.

**Cause.** The Rust and Android SDKs keep one token for a series of attempts. A session gave way to a join that continued the same stay only until its keys had committed.
During a resume the Android SDK holds announcements back, and sends offers at once. A section that nobody had announced was passed over, and no other offer came.

**Fix.** A session always gives way to a gateway's join that continues the same stay. Only that client has a token for it, and a late copy of an earlier attempt is still refused by its age. Only the owner decides this, so nothing stored changes.
An unannounced section that sends is now accepted, as by LiveKit's server, and published once an announcement names its track. Asking for another offer would have needed a message that older SDKs ignore. A client is told when an announced track lapses.

**Tests.** `TestARejoinWhoseKeysHaveCommittedBarsNoSecondTry`, `TestATrackIsPublishedThoughItsOfferOvertakesItsAnnouncement` and `TestAClientIsToldOfATrackThatNoOfferHasHad`.

**Cost.** Such an early track is in VP8 or H.264, even if it is then announced as VP9.
