# 1691. The loss of a slot's very first packet delays its picture

**Found by** a model that tested the fix of [bug 1762](1762-a-rolls-first-packet-leaves-no-hole.md). It is open.

**Shows as** a first picture after 1.0 to 1.2 s, in four runs of four, against under 0.2 s with no loss.

**Cause.** It is that of bug 1762, whose padding goes only ahead of a roll. No fix was tried.

**Test.** `TestAViewerCanAskForTheFirstVideoPacketOfAnUnusedSlot` is expected to fail.
