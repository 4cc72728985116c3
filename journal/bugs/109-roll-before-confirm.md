# 109. A browser leaves a slot's old SSRC before the worker does

**Found by** a model that tested the SDK. Only a line was kept. **It is open.**

**Shows as** a slot that plays nothing from a `Route` with `confirm` until `Confirm` reaches the worker and the new stream returns. That is a round trip, or longer if signalling breaks just then. Such rolls come only in a long store outage.

In an outage on real processes, one talker's slot rolled after a minute. The longest wait for sound, in one run:

| Round trip | Chromium | Firefox |
| --- | --- | --- |
| None | 50 ms | 72 ms |
| 80 ms | 132 ms | 153 ms |

**Cause.** A browser's section receives one SSRC, so being ready for the new one means dropping the old.

**Tried.** A throwaway worker changed every slot's SSRC each 6 s, and Chromium and Firefox watched each other from 200 ms away. Each row is one call of 17 s, and cells are the waits of over 200 ms.

| The slot's section | Chromium's sound | Chromium's picture | Firefox's sound | Firefox's picture |
| --- | --- | --- | --- | --- |
| Names the new SSRC, as today | 233, 253 | 232, 231 | 232 to 250 | 215 to 466 |
| Names both, in either order | It refuses the answer | The same | Not judged, as its publisher had failed | The same |
| Names none, and each packet carries the MID | None | 267, and 1,245 to 1,550 three times | None | None |

So **a MID cures sound in both browsers, and Firefox's picture,** which we had not thought of. It makes Chromium's picture five times worse. We did not trace that. Chromium builds a new decoder for an SSRC that it has not been told of, and we guess that it misses the keyframe.

**Why it is open.** A cure for sound alone is possible, and was not built. A section without an SSRC gets nothing from a worker that sends no MID, so it needs a new field in the route and the cluster's version.
The worker also does not know the MIDs of slots that were added later. And we have not shown that the epoch gate sees every frame of a stream that was never signalled, on which P3 rests.
What it would save is one round trip of sound, about once a minute in a store outage.

These were reasoned, and not tried. Confirming first moves the same hole to a lost answer, and loses the keyframe. Going back to the old SSRC when the gateway is silent kills the new stream if `Confirm` did arrive.
A second section for each slot would cure it, at twice the receivers, and renumbers every MID.
One that is added only for a roll avoids both. But its frames cannot be handed to the old receiver's decoder, so each tile would be given a new stream and blink, and sound would start in an empty jitter buffer.
That trades this gap for one of about its size, except where signalling breaks within that round trip. There the old SSRC has only a sixth of its block left, some 13 s.

**Test.** "leaves the old SSRCs playing", in `sound.test.ts`, is expected to fail.
