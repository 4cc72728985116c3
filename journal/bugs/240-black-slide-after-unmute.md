# 240. A slide that changed while it was muted stayed black

**Found by** a model that tested the clients.

**Showed as** a black tile after an unmute, in Chromium, until the canvas was drawn on again. 024a566 was right.

**Cause.** The fix for [75](075-still-screen-on-another-loop.md) repeats a canvas's last frame, and a disabled track gives black for what is drawn meanwhile.

**Fix.** A canvas is read through a clone of its track that stays enabled, and nothing of it is passed on while the track itself is disabled or stopped.
Taking a picture of the canvas at the unmute would give black for WebGL, whose buffer is cleared once shown.

**Test.** "a slide that changes while it is muted is shown after the unmute, and not before", in `pictures.test.ts`, failed before.

**Cost.** One more track for each canvas.
