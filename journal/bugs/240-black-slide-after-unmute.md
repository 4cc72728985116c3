# 240. A slide that changed while it was muted stayed black

**Found by** a model that tested the clients.

**Showed as** a black tile after an unmute, in Chromium, until the canvas was drawn on again. 024a566 was right.

**Cause.** The fix for [75](075-still-screen-on-another-loop.md) repeats a canvas's last frame, and a disabled track gives black for what is drawn meanwhile.

**Fix.** If the last frame came while the track was disabled, the canvas itself is read in its place, once the track is enabled again.

**What failed.** We first read the canvas through a clone of its track that stayed enabled. A model that tested that fix had a picture sent which had existed only during the mute, in 6 of 14 rounds:
with a frame rate, Chromium skips a drawing that comes too soon, so the last frame was not what the canvas showed.

**Test.** "a slide that changes while it is muted is shown after the unmute, and not before", in `pictures.test.ts`, failed before, and with the clone.

## WebGL

A WebGL canvas forgets a drawing once the page has shown it, so reading it gave black. During a mute the SDK now has a capture of its own, with no frame rate, which skips no drawing. Its last frame is sent 500 ms after the unmute.
A 2D canvas is still read itself.

That capture at first sent a picture which had existed only during the mute: a new size, or a lost context, clears a canvas and makes no frame. It now starts afresh at either.
The test's `webgl` case failed before the fix, and without the restart at a new size. A lost context has no test.

**Cost.** Each drawing of a muted canvas is captured.

## Open: a WebGL slide that was drawn before the SDK had its track

A model that tested the clients saw black after the unmute in 10 of 10 tries, until the next drawing, if the track was published muted or swapped in during a mute. 024a566 showed the swapped one.
The SDK's own capture starts too late to have that drawing, and the canvas has forgotten it.

The only copy is the track's last frame. That is what the first failed fix read, and it can be a picture which the canvas no longer shows: a skipped drawing or a new size leaves it stale, and the SDK was not there to see either.
Black is the safer mistake, so no code was tried. "is shown at the unmute", in `pictures.test.ts`, is expected to fail.
