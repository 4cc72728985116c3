# 3182: the time that ffmpeg took to start counted against its first pictures

**Seen** when we repeated the recorder's tests beside builds and browsers. `TestHalfTheRateLeavesOutEverySecondFrameButNeverTheLast` drew none of its 40 pictures, and listed a hole.

**Cause.** A damaged frame yields no picture, so the programme waits only 0.7 s for one, once ffmpeg has read all that it was given. That time ran from when the frame was queued, and the first frames are queued as the process is started.
ffmpeg needs about 0.1 s to load on an idle core. When it needed over 0.7 s, the wait ended in the moment that it read its input, before it could decode anything.

A test draws as fast as it can, so it missed every picture. A real recording on a busy machine showed a tile's card for its first frames.

**Fix.** The wait does not begin before ffmpeg has first been seen to read. We did not begin it afresh at every read, since a track that cannot be decoded would then hold the programme up for 0.7 s with each batch of frames.

**Test.** `TestADecoderThatIsSlowToStartLosesNoPicture` delays ffmpeg by a second. It failed before.
