# 2815. A late confirmation showed frames twice

**Found by** a model that tested the fix of [bug 2100](2100-no-picture-after-lost-nominations.md), with no gateway through outages and crashes.

**Showed as** a picture that went back by up to four frames, 13 times in four rounds of 12 people.

**Cause.** The tile went on under its old SSRC, and moved to the new one when the confirmation came. It then started at the cached keyframe, which it had already played. The rule against that holds for 3 s after a crash.

**Fix.** It also holds for the first start after such a move.

**Cost.** That tile waits for a new keyframe.

**Test.** `TestALateConfirmationShowsNoFrameTwice` failed before.
