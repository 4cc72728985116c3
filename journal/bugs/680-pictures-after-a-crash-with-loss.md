# 680. Corrupt or frozen pictures after a crash on a lossy link

**Found by** checking the stamp in every picture that Chromium and Firefox showed, through pauses with 2% of packets lost.

## The base layer's index went back

**Showed as** smeared pictures for up to 1.4 s, four times in 20 pauses, and 0.3 to 3.7 s after them. The code is the same in c2244db.

**Cause.** A successor began each slot's TL0PICIDX at 0. libwebrtc keeps the last 50 indexes, and links a base-layer frame to whatever it has under the index before. When the
stream ran through indexes that it had seen, a lost base-layer frame went unnoticed. Any step back does this, some seconds later.

**Fix.** The log has each slot's index and its rate, and is corrected when that is 24 out. A successor goes on 64 beyond the prediction.

**Rejected.** A skip by the highest possible rate, as for picture ids. The index has 8 bits, and a slot may not be logged for 100 s.

**Test.** `TestTheBaseLayersIndexMovesForwardAcrossACrash` saw 5 of 8 crashes go back. Browsers then showed no spoilt picture in 70 pauses.

**Open.** If the owner fails during a store outage, or long before it is replaced, the prediction can be out by more than 64.

## The first packet after the jump could not be asked for

**Showed as** a freeze of 3.3 s in at least 2 of 30 pauses.

**Cause.** A successor used to send padding on every stream at once. That was dropped to save CPU, so a keyframe's first packet became the first after the jump, and its loss left no hole.
The browser's one request for a keyframe crossed that keyframe, and was not heeded. We found this by reading, and did not trace one of those freezes.

**Fix.** One packet of padding goes just ahead of a slot's first keyframe. The SDK also asks for a keyframe if frames come after a crash and none is decoded.

**Test.** `TestAViewerCanAskForTheFirstVideoPacketAfterACrash`. The longest gap in 40 more pauses was 300 ms.

## The padding ahead of the keyframe was not enough

`TestACrashOnALossyLinkFreezesForUnderASecond` later failed on 2 of 200 seeds, once a few more packets had changed which ones were lost. In both, the
keyframe's first packet was lost, and the viewer never asked for it. The padding had left in the same instant, and we take it that the keyframe's other packets
overtook it. A slot now also sends one padding packet as it begins to wait for its keyframe. The unchanged test passes 800 seeds.
