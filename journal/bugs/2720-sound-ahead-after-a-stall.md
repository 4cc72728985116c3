# 2720: sound ran ahead of its picture after its browser had stalled

The example app's recorded meeting once failed on busy cores, with picture and sound apart. Under load it failed again: 5 flashes of 48 were each 511 to 521 ms from their tones.

A shorter rig put each flash and each tone against the wall clock, and applied one fault at a time. A worker's kill moved neither. Stopping the sharing Chromium for 500 ms dated its sound 490 ms early, for the next 4 to 6 s, and left its picture right.
Chromium drops the sound of a stall, and its RTP timestamps go on without a gap. Only its next sender report says so, and for sound those come every 2.5 to 7.5 s. Live viewers get the same wrong times.

To the worker this looks like a longer delay, so it cannot correct the clock by itself. It now asks for a report (RFC 6051), once sound has been 80 ms later than usual for 200 ms. Chromium answers that, though no SDP names it.
The first version asked only after it had had a report, and so missed a stall during a takeover.

`TestASenderWhoseSoundHasSlippedIsAskedForAReport` has the rule. In the rig, each stall now moves at most one tone, where it moved two or three. The sound of the first second or so after a stall is still dated early, since a listener hears of the correction with the worker's next report.

The example's test then passed on three busy cores, with every tone within 40 ms of its usual place. It failed once more when two other browser suites and a whole CI run shared those cores: 17 flashes of 44 were 142 to 518 ms off, with no plateau.
That run kept no signed times, so it is not known whether the sound or the picture was off. A browser that stalls every few seconds would look so, since a report is asked for at most every 2 s.

The test now prints signed times, which showed [a fault in its own page](2980-a-counter-that-stalled-a-shared-tab.md). With that mended it passed five runs of five, three of them beside 16 busy loops on its four cores, and no flash was over 80 ms from its tone.
So the run with 17 flashes off has not come again, and the page explains at most nine of them. In two of seven loaded runs one tone also seemed to begin 0.6 or 0.9 s late, near the worker's kill.

## The late tone

That tone was not late: its beginning was missing. The test takes a tone to begin where the silence ends, and a hole in the file is silence too.

A rig killed the room's worker just before a tone, and listed the gaps between the recorded packets. With one browser, four kills and two pauses left no gap, and every tone was within 15 ms of the others.
With three browsers and 16 busy loops on four cores, 6 of 12 kills left a gap at once: five of 80 to 140 ms, and one of 420 ms. After that one the tone seemed 385 ms late. It began exactly where the gap ended, and it stopped on time, so no clock had moved. Two more gaps, of 60 and 370 ms, came 0.3 and 0.9 s after a kill.

[Fetching what went to the failed worker](../fetching.md) has short limits, since listeners wait for it. Live sound is held for a round trip and 50 ms, and nothing older than 0.8 s is taken. We did not find out which of them a starved browser or worker missed, or what made the two later gaps.
The recorder's README allows a fraction of a second to be missing at a crash, and we changed nothing. This test is not part of CI, and one flash cannot fail it, since it judges nine in ten.
