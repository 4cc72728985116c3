# 4140. A still screen in AV1 stood still for seconds after a crash

**Found by** a model that tested pictures with real browsers. A page that had been sent long ago stopped for 1.5 to 4.3 s, where VP8 took half a second.

**Cause.** The SDK sent screens in AV1, which cannot be resumed, so every crash cost a keyframe. [We had taken that for cheap](../codecs.md), but a dense page has 300 KB in AV1 too. The SDK also forced a keyframe just after the successor had asked for one, which could make two.

**Why AV1 is not resumed.** Without the dependency descriptor, a browser orders AV1's frames by their sequence numbers alone, and a crash leaves a gap of 14,336 in those. The descriptor would have to be negotiated with both ends, and rewritten for every viewer. We weighed that by reading, and did not build it.

**Fix.** Screens are sent in VP8 unless the application names another codec, or their `contentHint` is `motion`. In VP9 a restart did not drop a cut page, in the one kill that cut one. The SDK no longer forces a keyframe of a screen in AV1 or H.264 unless the crash has cut a frame.

| The finder's probe, on three shared cores | The picture stands still, ms |
| --- | --- |
| Before | 1,948, 2,092, 2,252, 2,351, 2,382, 2,586 |
| After | 353, 402, 455, 601, 651, 656, 1,001, 1,189. With no crash it stood still for up to 1,007 |

**Cost.** By the earlier [measurements](../bytes.md), a screen of text takes 630 to 750 kbit/s in place of 195, and is less sharp. `codec: "av1"` brings that back, with the slow return.

**Test.** "a screen is sent in VP8, which a successor can resume, and a camera in VP9" in `sdk/js/test/codecs.test.ts` replaces the test of the old default.
