# 4840. A tile played frames twice

**Found by** a model that tested media with 8% loss and no fault. It saw up to 11 frames played again, about nine times in 1.5 million, and guessed that a slot had restarted from a cached keyframe.

**Cause.** The guess was right, and there were three ways there.

| The slot | Why it took a keyframe that it had passed |
| --- | --- |
| Its viewer had asked for a keyframe, or it waited for another layer's | The keyframe's first packet was lost and repaired. A keyframe was dated by that packet, so it counted as live, and as one of a layer that is always late |
| It had stopped for a moment, as its link narrowed or its subscription changed | A slot with no picture took any keyframe of the last 400 ms, which is 12 frames |
| Its own layer's keyframe was repaired before the next frame | The slot sent the repair, and then the whole frame again under a new picture id |

**Fix.** One rule now serves slots with and without a picture. A slot takes no keyframe that it has sent whole, nor one whose instant it has passed, unless that came in its turn on a late layer.
Two slots are exempt. A screen's may start again from the cache, since a still screen may make no other keyframe. One that has just changed its SSRC has waited for that keyframe on purpose.

**Cost.** In those cases the viewer waits for another keyframe: up to 300 ms with no picture, and up to a second with one.

**Left.** A change of layers can still show one instant in both, or go back by as much as the new layer is [always late](712-pictures-going-back.md).

**Tests.** `TestASlotStartsAtNoKeyframeThatItHasPassed` failed in all four of its cases, with frame 91 after frame 98. `TestNoTilePlaysAFrameTwiceOnLossyLinks` plays lossy calls, and passes 150 seeds. We did not repeat the finder's run on real processes.
