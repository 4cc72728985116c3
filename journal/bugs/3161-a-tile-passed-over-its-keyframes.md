# 3161. After a crash, a tile passed over its own layer's keyframes

**Found by** a model that played 600 seeds of the media tests, where CI plays 200. Seed 478 of `TestVideoIsWholeAtOnceAfterLeavingAnImpairedWorker` failed.

**Showed as** a tile that began on the lowest layer after a crash, and stayed there for 3.6 s, though three keyframes of its own layer had come.

**Cause.** For 3 s after a crash a slot plays no instant twice. So it holds each frame until the layer that it wants has shown the same instant, in case that is a keyframe.
If the keyframe's second packet overtook its first, the slot took that for such a sign, and sent the lower layer's frame. A millisecond later the keyframe was of an instant that had been played. The next is asked for only after a second.

**Fix.** The slot also waits while the wanted layer has a hole that may be an overtaken packet. That wait is the usual 6 ms, to the next packet or tick. A first packet that is lost still costs the second.

| 150 crashes in virtual time, with 2% lost and 3 ms of jitter | Before | After |
| --- | --- | --- |
| A viewer has a tile on another layer after 1.5 s | 45 | 5 |
| The same after 3 s | 12 | 0 |
| Usable frames in the first half second | 5,223 | 5,221 |

With no loss no tile began on another layer, and nothing changed. The gain was not measured in the simulator or in browsers, and needs a path that reorders.

**Test.** `TestTilesReturnToTheirLayersAtTheFirstKeyframeAfterACrash`.

## The other seeds that failed

A quarter of `internal/media`'s tests ran before the fix, and the rest after it. The one of pages on a thin link did not finish, and nor did `bwe`'s. No limit was changed.
None of these is among CI's 200 seeds, but `make test` plays 250 or more on a machine with over 32 cores, and would fail there.

| Test | Seeds | Cause |
| --- | --- | --- |
| `TestALossyListenerWithoutRedundancyGetsEachFrameTwice` | 283, 311, 373 and 541 | Chance. With a clean uplink, 1,000 seeds missed 1.26 of 500 frames on average, and losing both copies at 5% gives 1.25. With the test's uplink it is 1.53. The test allows 6, and these missed 7 |
| `TestTilesAreBackWithinASecondOfAJamThatPasses` | 516 | All three tiles were back after half a second, under an estimate that barely held their lowest layers. One was paused again at 0.9 s, and back at 1.3 s, once a probe had raised the estimate. Not mended |
| `TestDownlinkFallsAndComesBack` | 203 and 557 | After a fall to 1 Mbit/s the tiles changed layers at 2.0 to 2.2 s, where the test allows 2. Sound held. Why they were late was not traced |
