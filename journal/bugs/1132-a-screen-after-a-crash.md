# 1132. A shared screen returns late from a crash (open)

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

**Next to try.** Let the SDK tell the successor by signalling that it has restarted its encoder.

**Test.** `TestAPageThatACrashHasCutIsShownWithinTwoSeconds` is expected to fail. Its publisher finishes the cut frame, as one without the SDK does.
