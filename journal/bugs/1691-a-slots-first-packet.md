# 1691. The loss of a slot's very first packet delayed its picture

**Found by** a model that tested the fix of [bug 1762](1762-a-rolls-first-packet-leaves-no-hole.md).

**Showed as** a first picture after 1.0 to 1.2 s, in four runs of four, against under 0.2 s with no loss.

**Cause.** It is that of bug 1762, whose padding went only ahead of a roll.

**Fix.** Padding goes ahead of the first keyframe on any SSRC, which needs no flag. With that keyframe's first packet dropped, Chromium showed VP8 within 67 ms in four trials.

**Tests.** `TestAViewerCanAskForTheFirstVideoPacketOfAnUnusedSlot` has lost its mark. Tests that count a viewer's packets now allow for that one.
The extra packet also changed the timing of a test of overload, which found [bug 2390](2390-light-rooms-were-blamed-for-a-backlog.md).
