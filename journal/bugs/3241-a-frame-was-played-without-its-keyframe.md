# 3241. A frame was played without its keyframe

**Found by** a model that tried to reproduce the 6,240 `wrong_media` of [the whole fleet's second run](../where-the-time-goes.md#the-whole-fleet-again-at-328c88bc3), whose examples were lost. It found one likely false alarm, and one frame that was really wrong.

Each run had three workers, light media and frequent switches of layer, and was played once.

| Clients | `late_media` | `wrong_media` |
| --- | --- | --- |
| 10% loss, with 300 ms of delay and 250 of jitter each way | 313 | 0 |
| 12% loss, with 700 ms and 690 | 27,029 | 0 |
| The first of those, and their generator stopped for 1 to 3 s at a time | 901 | 0 |
| A generator that stopped once for 35 s | 0 | 0 |
| 10% loss, and a generator whose threads had unequal priorities beside a busy loop, so that it ran 6.7 s late | 733 | **1** |
| No loss, more rooms, and such a generator that ran 13.6 s late | 23 | **105** |

The last two runs also had 850 people without media, who gave the generator several loops. Two more of that kind were cut off before their reports, with 0 and 3 counted.

## The checker forgets too soon

The four examples of the 105 were consecutive frames of one voice, "captured 2 s ago, though it was not due in the last second". They were stamped 7.13 s, and 102 were counted only at 43 s.
So we infer that the listener's loop read them 36 s late, when the checker had forgotten their source, as it does after `keptForStragglers`. That would give 50 a second for each such listener, and fits the fleet's count if some of its loops were as late, which we do not know.
The other three were counted earlier, and were not shown. The checker has not been changed.

## The frame

**Showed as** "video track 2 on slot 2 in epoch 2 played frame 740 of layer 2, after frame 738 of layer 0 of track 2", 8 s after a worker's kill. Frame 740 was no keyframe, so a decoder would have shown a spoilt picture.

**Cause.** We found it by reading, and a test gives the same symptom. The one run kept no packets to confirm it. It has nothing to do with starvation, and the last release has the same code.

1. The old layer's last frame is lost on the uplink. Padding, parity or a dropped frame follows it, so the slot keeps an index for it, but its next picture id stays as it was.
2. The slot changes layer, and the keyframe gets that id.
3. The repair of the lost frame comes, and is sent with that id too.
4. A viewer who has lost the keyframe plays the repair. The new layer's second frame then seems to follow from it.

| Option | Against |
| --- | --- |
| Skip an id for each hole at a change of layer | A long loss could use more ids than the log allows for, and a successor would then repeat them |
| Cut the holes off the old segment | It must know where the last picture ended, which neither a drain nor a resumed segment keeps |
| **Send no late packet whose id a later start has taken** | The viewer misses one frame, just before a keyframe |

The first fix missed a drain between the change of layer and the repair, so a drain now carries that id. Its test passed at first, because a successor sends such a repair as a retransmission, which the test did not read.

**Tests.** The two whose names begin with `TestAFrameThatIsRepairedAfterAChangeOfLayer` each failed before their fix.

**Wrong guess.** That people who join again go on sending under their old tracks' ids, which would give a steady count. A generator's client that times out ends instead, and the fleet had counted 681 before it dropped any call.
