# 711. A shared screen came back seconds after a crash

**Showed as** a gap of 2.7 s, once in the simulator and once in Chromium. Played more often it was far worse. With 45 shared screens 80 ms away, 0.2% loss and four pauses, the simulator's gap p99 was 12.8 s.

A page of dense text is a frame of about 300 KB, which takes 1.3 s to leave, and a screen makes about one frame a second. We had assumed that the one keyframe was all of the cost. Traces showed six rules that were written for cameras:

| Cause | Fix |
| --- | --- |
| The rest of a frame from before the crash was refused as a replay. After 500 ms of that, the worker asked for a new transport | Refusals count once for each frame. A screen's first refusal asks for its keyframe at once |
| A screen with no frame within a second of the takeover was not resumed, and was asked for a keyframe | It has 2.5 s |
| A viewer with a recent loss, or an outage of 280 ms, ruled the fetch out | A screen is always fetched. It is asked for a keyframe only on evidence |
| The request was repeated every 130 ms, so two or three keyframes queued up | A screen is asked once a second |
| The keyframe waited behind the rest of the cut frame, which no viewer could use, since the publisher had forgotten its start | The SDK stops and starts the encoder. Chromium then drops its queue, and made the keyframe 0.4 to 0.6 s after the kill. The Go client asks its application for one |
| The Go client asked for a keyframe if a frame took over a second to come, as every keyframe of a screen does | It waits for as long as a frame that it can decode is still growing |

**Results.** These ran on four cores of a busy machine. `test/screen.measure.ts` turns a page around each kill, and times from the kill until the viewer's Chromium shows it.

| | Before | After |
| --- | --- | --- |
| Chromium, ms (1,471 to 1,943 with no kill) | 1,887, 2,388, 2,688, 2,787, 2,923, 4,460; with 0.5% lost, 2,428 to 4,961 | 1,580, 1,772, 1,838, 1,865, 2,111, 2,303 |
| The simulator's gap p99, ms | 12,812 | 2,028, with verdicts of 125 ms |

The 2,303 needed no keyframe: that page was turned after the kill, and was large. The simulator's screens were changed to restart as Chromium does.

**Tried and dropped.** The worker held its request back for 300 and then 600 ms, so as not to double the client's keyframe. That only delayed viewers who really needed one. An early request is answered by the same keyframe, and the repeats had done the harm.

**Not built.** The viewer has the start of the cut frame, and the successor could complete it over RTX under the old sequence numbers. But that frame has the old epoch, so the gate must drop it.

**What is left.** A keyframe alone uses 1.4 to 1.9 s of the promised 2 s. A slow verdict, a loss in that keyframe or a thinner uplink passes the limit, as do clients without the SDK.

**Tests.** `TestAScreenResumesAtAFrameThatComesSecondsAfterTheCrash`, `TestAScreensLongFrameFromBeforeACrashCostsOneKeyframeAndNoHandshake`, `TestAFrameThatTakesSecondsToComeAsksForNoKeyframe` and `gate/recent.test.ts`.
