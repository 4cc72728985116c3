# 1132. A shared screen returns late from a crash (narrowed)

**Found by** a model that read the journal. [Bug 711](711-screens-after-a-crash.md) had left it.

**Shows as** a new page of dense text that appears 1.5 to 4.1 s after a kill. With no kill, such a page took 1.5 to 3.1 s in the same runs, on four shared cores.

**Cause.** The page is one frame of about 300 KB, and Chromium sends it at 2 Mbit/s. A crash wastes the part that had left, and the new keyframe takes 0.35 s to encode.
We logged each keyframe and request, and found one more cost. The successor's request often reaches Chromium while it is encoding the keyframe that the SDK has forced. It then makes a second one a second later, and the viewer sometimes decodes only that.

| Tried, in `test/screen.measure.ts` | Result |
| --- | --- |
| Raise the bitrate for 30 ms at the restart, so that Chromium probes for a faster pace | Its estimate stayed at 2 Mbit/s. Six kills took 1.2 to 2.3 s, against 1.5 to 4.1 s, but only two of them needed a keyframe |
| Have the worker hold its request while a cut frame seems to have been dropped | The request still went out in most kills, probably before any packet had shown the cut. Fifteen kills took 1.8 to 4.6 s, against 1.5 to 3.4 s in twelve without it |
| Ignore viewers' requests while a screen's keyframe is coming in | One viewer could not decode that keyframe, and waited 6.0 s |

None was kept. We did not build a first keyframe of half the size. It would come within 2 s, but small text could not be read in it, and the readable one would come later than now.

**The floor.** In the marked test the page takes 2.2 s. The rest of the cut frame has the uplink for 0.85 s, the next frame for 0.1 s and the keyframe for 1.05 s, and the two paths add 0.08 s.
So no worker that needs a keyframe can meet 2 s there. It would have to finish the cut frame, whose start the presenter has forgotten, and so needs a copy of that from the failed worker.

## In AV1

At 45a7481d†, where the SDK sends screens in AV1, nine kills took 3.2 to 6.9 s. We guessed that the machine had been busy, and that was wrong. At 7af90ac37†, on four cores with nothing else to do, twelve kills took 2.6 to 8.1 s.
We read both browsers' statistics every 200 ms, and in six of the kills Chromium's own log too.

| Part | Seconds | In which kills | Cause |
| --- | --- | --- | --- |
| The takeover, the paths and decoding | About 0.3 | All | |
| Encoding the keyframe | 0.3 | All | |
| **Sending it** | 1.2 to 2.7 | All | A dense page is 300 to 370 KB in AV1 too. Chromium paces it at a little over twice the track's limit, which for AV1 is 530 kbit/s. That is mostly 145 KB/s. A page with no kill takes 1.9 to 2.9 s |
| The rest of the cut frame goes first | Up to 1.8 | The first of each call | The SDK stops and starts the layer, so that Chromium drops its queue. This Chromium only reconfigures the encoder. At later kills it makes the whole stream anew, which does drop the queue, and is why the statistics began afresh |
| The new stream waits for a picture | Up to 1.2 | One of those logged | A still tab is captured about once a second |
| **The viewer throws the keyframe away** | 3 to 5 | Two of four in one logged call, and it seems two of six in another | See below |

Chromium keeps the packets of an unfinished frame in a table of at most 2,048 places, by sequence number, until it decodes a later frame. If a packet of the new keyframe falls on a place that the cut frame holds, it logs "Clear PacketBuffer and request key frame", and the page must be sent once more.
By arithmetic that meets a sixth of cut pages, since a keyframe has about 300 packets. The measurement meets it more often. A block and its guard are 7 times 2,048, so every owner begins at the same place, and there each is killed in its first pages. A camera's keyframe has a tenth of the packets, and is cheap to repeat.

**Tried.** With VP8's limit of 1 Mbit/s, the pace was 250 KB/s. Three pages with no kill took 1.8 to 2.6 s, and three kills 2.5, 3.1 and 5.2 s. That misses 2 s too, and would put the saving in bytes at risk, so it was not kept.

**What stands in the way.** Even with none of the last three parts, a kill takes as long as a page does, plus the takeover. So 2 s needs a faster pace than the track's limit gives, or a smaller first picture.

## The fix for the SDK

The default is [VP8 again](4140-a-still-screen-in-av1.md). A whole page cannot be shown 2 s after a crash where it takes 1.4 to 3 s with none, so we built the smaller first picture after all.

| Part | What it does |
| --- | --- |
| A *sketch* | When a crash has cut a frame, the SDK restarts the encoder at half the width. That keyframe has about 70 KB. Once it is encoded, the SDK goes back to the full size. It does the same if a keyframe of over 150 KB is made just after a crash, for a viewer who cannot resume |
| A new capture | Chromium captures a still tab about once a second, but also whenever its track gains a reader. So the SDK adds one for an instant, every 50 ms until the sketch is made and once more for the full page. Without that, two kills of four waited a second, and sent all of the cut frame meanwhile |
| A new stream | A restart left the cut frame in Chromium's queue in about a third of the kills. A change of `contentHint`, there and back, has it build the stream anew, which always drops that. It resets some of the sender's statistics |
| Room in the viewer's buffer | A screen's slot now always goes on just past the place where the last owner stopped, modulo 2,048. It did so only if it resumed, and then kept only 200 packets clear. That leaves up to 2,047 indexes of its block unused |

`test/screen.measure.ts` now kills the worker once a fifth of a page has left. These are eight kills each, on three shared cores, with 80 ms added.

| | First picture, ms | Full size, ms |
| --- | --- | --- |
| No fault, once in each call | | 1,362 and 1,935 |
| No loss | 686, 721, 755, 772, 827, 995, 1,099, 1,513 | 1,820 to 2,743 |
| 0.5% lost | 642, 661, 794, 964, 1,404, 1,747, **2,086, 3,900** | 1,784 to 4,408 |

Sixteen more kills on loopback, each the first of its call, took 413 to 1,361 ms. We did not trace the two slow ones above. Chromium can show a picture over a second after it has decoded it, when pictures are a second apart.

**Cost.** Small text cannot be read in the sketch, and the full page comes about half a second later than it would at best without one. A video element that takes its size from its picture shrinks for that time.

**What failed.** A pause of 50 ms between the stop and the start gained nothing.
The first version of this fix failed its own test in CI. A slot kept clear only while it was waiting to resume, and it stopped waiting when the worker refused the rest of an old frame. It now waits for its keyframe.
Before the new stream, AV1's sketch took 2.3 to 2.7 s. With it, two kills of a canvas took 1.2 and 1.5 s.

**Left.** A lossy link, and presenters without the SDK. AV1 and H.264 had only two kills each. Two kills with Firefox presenting showed no sketch, and we did not find out why. A page that is still being encoded at the crash is sent whole, and takes as long as with no fault.

**Tests.** `sdk/js/test/screen.test.ts`, `gate/recent.test.ts`, and `TestWhatFollowsACutPageKeepsClearOfItInABrowsersBuffer`, which failed in 7 of its 24 calls.
`TestAPageThatACrashHasCutIsShownWithinTwoSeconds` is still expected to fail. Its publisher finishes the cut frame, as one without the SDK does.
