# 2815. A late confirmation showed frames twice

**Found by** a model that tested the fix of [bug 2100](2100-no-picture-after-lost-nominations.md), with no gateway through outages and crashes.

**Showed as** a picture that went back by up to four frames, 13 times in four rounds of 12 people.

**Cause.** The tile went on under its old SSRC, and moved to the new one when the confirmation came. It then started at the cached keyframe, which it had already played. The rule against that holds for 3 s after a crash.

**Fix.** It also holds for the first start after such a move.

**Cost.** That tile waits for a new keyframe.

**At any change of SSRC,** in b198e301 too, the Go client played the last keyframe twice. The new SSRC starts there on purpose, since a browser has dropped the old one by then, and a wait for another keyframe would lengthen its gap.
So the Go client now knows those frames by their checksums, and leaves them out. At first it knew only the 32 frames after each keyframe, and a still screen can repeat all 1,024 that a worker caches. It now knows that many, for a CRC of each and 4 KB a slot.

**Tests.** `TestALateConfirmationShowsNoFrameTwice`, `TestTheFramesThatANewSSRCRepeatsArePlayedOnce` and `TestAllThatANewSSRCRepeatsOfAStillScreenIsPlayedOnce` failed before.

The worker's rule and the first test went with that change of SSRC, in [bug 4842](4842-a-jammed-worker-changed-ssrcs-unlogged.md).
