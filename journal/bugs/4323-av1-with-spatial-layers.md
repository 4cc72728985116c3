# 4323. AV1 with spatial layers played for nobody, and nothing said why

**Found by** a model that published from Chromium by WHIP, in the modes L2T2 and L3T3_KEY.

**Cause.** AV1 is [forwarded with no dependency descriptor](../codecs.md), without which a browser cannot tell spatial layers apart. An offer does not show the mode, so it cannot be refused.

**Fix.** The worker notices an OBU of a higher spatial layer, and `lantern.problem` then says what to change, as it does for B-frames. Such a stream still does not play.

**Test.** `codec.TestASpatialLayerOfAV1IsNoticed` was written with it. The finder's script got no problem before, and gets this one now.

**Cost.** One call for each packet that comes in, which looks at up to four bytes of AV1. It was not measured.
