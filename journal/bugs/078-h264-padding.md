# 78. With H.264 that has padding packets, half of the SDK's viewers waited 3.4 s

**Found by** a model that tested video in real browsers.

**Showed as** a first picture after 3.4 s, in Chromium with the SDK's encoded transform. Without the transform, without the padding, or with VP8, it came at once.

**Cause.** H.264 has no picture ids, so a browser must account for every sequence number between two frames. We believe that Chromium forgets padding in the burst that a tile starts with,
while the frames are still in the transform. It then waits 3 s before it asks for a keyframe. We did not trace that inside Chromium.

**Fix.** A slot skips an H.264 publisher's padding and closes the gap, as it does for a dropped temporal layer. A viewer had no use for it.

**Test.** `TestAnH264PublishersPaddingIsNotForwarded` failed before.

**The fix broke something.** Each run of padding begins a segment, and a slot kept 24. A model that tested it found that a late viewer of a still screen, who lost one early packet, never got the picture.
A screen's slot now keeps its segments while their packets are cached. `TestALateViewerOfAPaddedStillScreenCanAskForAnyPacketAgain` failed before.

**Cost.** With padding after every picture, a camera's viewer can ask again for the last 24, which at 30 a second is all that is cached. A drain hands over only the last 24 of a screen's too.
