# 109. A browser leaves a slot's old SSRC before the worker does

**Found by** a model that tested the SDK. Only a line was kept. **It is open.**

**Shows as** a slot that plays nothing from a `Route` with `confirm` until `Confirm` reaches the worker and the new stream returns. That is a round trip, or longer if signalling breaks just then. Such rolls come only in a long store outage.

**Cause.** A browser's section receives one SSRC, so being ready for the new one means dropping the old.

**Why it is open.** These were reasoned, and not tried. Confirming first moves the same hole to a lost answer, and loses the keyframe. Going back to the old SSRC when the gateway is silent kills the new stream if `Confirm` did arrive.
A second section for each slot would cure it, at twice the receivers, and renumbers every MID.

**Test.** "leaves the old SSRCs playing", in `sound.test.ts`, is expected to fail.
