# 342. The example's test of lip sync failed now and then

**Found by** a model that ran it, and had 490 ms where 125 are allowed. On three busy cores it failed twice in three runs, with 175 and 252 ms.

**Cause.** The test's. Short of CPU, Chromium captures a tab every 350 ms, and each frame then shows the page as it was about 50 ms after the frame *before*. The clock that the tab shows gave that away, in 30 frames of 30.
The test took a flash to lie between the last two frames.

We suspected the [transform that sound now passes](048-unmute-after-a-crash.md). But the sound's sender reports stayed within 26 ms of each other, and its tones were 2 s apart.

**Fix.** When frames are over 200 ms apart, a flash may be one frame older. The three recordings then give 56, 23 and 23 ms. With their sound moved by 300 ms either way, all three still fail.
