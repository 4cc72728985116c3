# 2248. One packet that was lost before a crash cost a screen 3 to 4 s

**Found by** a model that played 30 rooms with a shared screen, 2% loss and three kills. The gap's p99 was 2.1 to 4.0 s.

**Cause.** A screen's frames can be a second apart, so nothing shows that the last packet of one is lost. The loss then stayed unrepaired for most of that second, on either leg.
A successor cannot repair it, so the viewer needs a keyframe. She found that out at the next frame, asked at the one after, and got it with the third.

| Change, added in this order | The worst kill's p99 in each run, ms |
| --- | --- |
| None | 2,368; 2,507; 3,195 |
| The Go client asks after 200 ms, even if no packet follows, as the SDK already did | 2,753 for the first kill, so no gain alone |
| A viewer who loses packets gets the end of each frame twice | 2,011; 1,562; 2,294 |
| The worker asks the presenter for the next packet, once she has been silent for 60 ms in the midst of a frame | 1,471; 2,523; 1,466 |
| A trace showed lone viewers who had lost the first packet after the jump, which nobody asks for. It now goes twice to a lossy viewer | 1,098 to 1,974 in 15 runs, and 2,105, 2,155 and 2,368 in three |

A run has three kills, and was made on four cores of a busy machine. About one run in six was still over 2 s, where all of b198e301's four were.
One loss on a presenter's uplink reaches nine viewers, which is over 1% of a kill's people.

**The rest.** We then logged every resumed slot, request and keyframe, with two runs at once on four cores. Both failed, at 2,195 and 2,458 ms, and a fifth of the rooms took a keyframe after each kill. There were three causes.

| Cause | Fix |
| --- | --- |
| The Go client dropped the second copy of the first resumed packet, as a repair from too far ahead. So the last change above could not work | It takes a repair that is marked as resumed |
| A small frame was lost whole on the uplink, over 400 ms before the crash, and no hole showed that | A presenter who has lost any packet is asked for her next one every 200 ms, for 1.5 s |
| A request for a keyframe was lost, and is repeated only after a second | Such a presenter gets it twice at once |

With all three, six runs passed, at 230, 854, 1,413, 1,466, 1,548 and 1,909 ms, and about 40% fewer rooms took a keyframe. They were not timed apart.

**Tried and left out.** Fetching a screen from 900 ms before the crash, in place of 400, gave 1,446, 2,114 and 1,462 ms. That is no clear gain, and it widens what can be replayed.

**Weighed.** The successor could ask for a keyframe whenever a viewer is lossy, as it does for cameras. But a dense page takes up to 2 s to send, and would hold everybody else up.

**Cost.** One packet for each frame, toward lossy viewers. A presenter whose pacer pauses within a frame gets a NACK for a packet that she has yet to send, and ignores it.

**Tests.** `TestALossyViewerGetsAScreensFirstResumedPacketTwice`, `TestAResumedFrameThatCannotBeDecodedBringsARequestThoughNoPacketFollows`, `TestOnlyALossyViewerGetsTheEndOfAScreensFrameTwice`, `TestTheLostEndOfAScreensFrameIsAskedFor`, `TestTheFirstResumedPacketMayComeAsARepair`, `TestAScreensFrameThatIsLostWholeIsAskedFor` and `TestALossyPresenterIsAskedForAKeyframeTwiceAtOnce`.
