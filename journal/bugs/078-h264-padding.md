# 78. With H.264 that has padding packets, half of the SDK's viewers waited 3.4 s

**Found by** a model that tested video in real browsers.

**Showed as** a first picture after 3.4 s, in Chromium with the SDK's encoded transform. Without the transform, without the padding, or with VP8, it came at once.

**Cause.** H.264 has no picture ids, so a browser must account for every sequence number between two frames. We believe that Chromium forgets padding in the burst that a tile starts with,
while the frames are still in the transform. It then waits 3 s before it asks for a keyframe. We did not trace that inside Chromium.

**Fix.** A slot skips an H.264 publisher's padding and closes the gap, as it does for a dropped temporal layer. A viewer had no use for it.

**Test.** `TestAnH264PublishersPaddingIsNotForwarded` failed before.

**Cost.** Each run of padding begins a segment, and a slot keeps 24. With padding after every picture, a viewer can ask again for the last 24 pictures, which at 30 a second is all that is cached.
