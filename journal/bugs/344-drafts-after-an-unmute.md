# 344. A canvas that is captured on request sent its drafts after an unmute

**Found by** a model that tested the clients.

**Showed as** drawings that the app had never asked to capture, on a viewer's screen, in 3 rounds of 3. 024a566 was right.

**Cause.** The fix for [240](240-black-slide-after-unmute.md) read the canvas itself after an unmute. With `captureStream(0)` that is not what the track carries.

**Fix.** Such a canvas is never read. The SDK repeats the last frame of a clone of its track that stays enabled.

**Test.** "a canvas that is captured only on request sends no draft after an unmute", in `pictures.test.ts`, failed before. The tester's script is right.
