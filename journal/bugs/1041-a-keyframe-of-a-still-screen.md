# 1041. A still screen must be able to give a keyframe

This is the clients' half of the bug. A worker may no longer start a newcomer from a keyframe that shows earlier slides, so the publisher has to make a fresh one.

**Found by** a model that read what an admitted guest was sent.

**Cause.** An encoder makes a keyframe only of a new frame. We tried four kinds of still screen. Chromium repeats the frames of a shared tab, Firefox those of a canvas, and the SDK already repeated a canvas in Chromium.
Nothing repeated a track that an app generates, as one does to mask or annotate a screen.

**Fix.** In Chromium the SDK now repeats every screen that is not a display's own capture, twice a second. A Go program has to answer `OnKeyframeRequest` for a still screen too.

**Cost.** Such a track has one frame held, and is encoded twice a second while it is still.

**Test.** "can always be given a keyframe" in `test/devices.test.ts`, for all four kinds.
