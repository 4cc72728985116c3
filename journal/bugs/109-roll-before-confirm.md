# 109. A browser leaves a slot's old SSRC before the worker does

**Found by** a model that tested the SDK. Only a line was kept. **It is open.**

**Shows as** a slot that plays nothing from a `Route` with `confirm` until `Confirm` reaches the worker and the new stream returns. That is a round trip, or longer if signalling breaks just then. Such rolls come only in a long store outage.

In an outage on real processes, one talker's slot rolled after a minute. The longest wait for sound, in one run:

| Round trip | Chromium | Firefox |
| --- | --- | --- |
| None | 50 ms | 72 ms |
| 80 ms | 132 ms | 153 ms |

**Cause.** A browser's section receives one SSRC, so being ready for the new one means dropping the old.

**Why it is open.** These were reasoned, and not tried. Confirming first moves the same hole to a lost answer, and loses the keyframe. Going back to the old SSRC when the gateway is silent kills the new stream if `Confirm` did arrive.
A second section for each slot would cure it, at twice the receivers, and renumbers every MID.
One that is added only for a roll avoids both. But its frames cannot be handed to the old receiver's decoder, so each tile would be given a new stream and blink, and sound would start in an empty jitter buffer.
That trades this gap for one of about its size, except where signalling breaks within that round trip. There the old SSRC has only a sixth of its block left, some 13 s.

**Test.** "leaves the old SSRCs playing", in `sound.test.ts`, is expected to fail.
