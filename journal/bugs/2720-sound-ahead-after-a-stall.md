# 2720: sound ran ahead of its picture after its browser had stalled

The example app's recorded meeting once failed on busy cores, with picture and sound apart. Under load it failed again: 5 flashes of 48 were each 511 to 521 ms from their tones.

A shorter rig put each flash and each tone against the wall clock, and applied one fault at a time. A worker's kill moved neither. Stopping the sharing Chromium for 500 ms dated its sound 490 ms early, for the next 4 to 6 s, and left its picture right.
Chromium drops the sound of a stall, and its RTP timestamps go on without a gap. Only its next sender report says so, and for sound those come every 2.5 to 7.5 s. Live viewers get the same wrong times.

To the worker this looks like a longer delay, so it cannot correct the clock by itself. It now asks for a report (RFC 6051), once sound has been 80 ms later than usual for 200 ms. Chromium answers that, though no SDP names it.
The first version asked only after it had had a report, and so missed a stall during a takeover.

`TestASenderWhoseSoundHasSlippedIsAskedForAReport` has the rule. In the rig, each stall now moves at most one tone, where it moved two or three. The sound of the first second or so after a stall is still dated early, since a listener hears of the correction with the worker's next report.

The example's test then passed on three busy cores, with every tone within 40 ms of its usual place. It failed once more when two other browser suites and a whole CI run shared those cores: 17 flashes of 44 were 142 to 518 ms off, with no plateau.
That run kept no signed times, so it is not known whether the sound or the picture was off. A browser that stalls every few seconds would look so, since a report is asked for at most every 2 s.
