# 1762. The loss of a roll's first packet leaves no hole

**Found by** `bin/audit --seed 892002422 --people 80`, in a search for [bug 876](876-two-tiles-froze-on-a-healthy-worker.md).

**Showed as** three bystanders' tiles that froze for 385 to 599 ms, while neither the clients nor the disk lagged. That run was broken. Its 21 other gaps were within the clients' lag.

**Cause,** from the three tapes. Each slot had just rolled to a new SSRC, and the audit held up the first packet on that, which begins the keyframe. Nobody asks for what lies before the first packet that they got.
[Bug 680](680-pictures-after-a-crash-with-loss.md) was the same mistake after a crash's jump. This may also explain bug 876, and the gaps of 225 and 330 ms in [bug 1136](1136-late-after-an-outage.md), whose records are gone.

The tapes also show that a roll sends its keyframe under both SSRCs, so that the viewer is handed that frame twice. By our reading that follows from the design: the old SSRC plays on until the client confirms, and the new one starts from the cached keyframe.

**Fix.** One packet of padding goes on the new SSRC ahead of the keyframe. The freeze now needs both to be lost.

**Test.** `TestAViewerCanAskForTheFirstVideoPacketAfterAnSSRCChange` failed before. With VP8 in Chromium and Firefox, the freeze fell from 1.2 s to between 0.2 and 0.4 s. The audit's seed was played again on a busy machine, and was void, with nothing broken.

**Cost.** One packet for each roll. Bugs [1690](1690-h264-freezes-at-a-roll.md) and [1691](1691-a-slots-first-packet.md) are left.
