# 2960. Tiles stayed paused long after a jam

**Found by** the first run of the whole fleet, whose machines' network dropped or queued bursts. It had 68,285 tile-seconds paused, on paths with no limit of bandwidth, and three calls counted as dropped.

**Wrong guess.** We blamed stalls. In virtual time, a stall or a total loss of up to 1.5 s never paused a tile. What did was loss of 60%, or another's queue that grew, which both look just like a link that has narrowed.

**Causes.** Light video has little to give up, so such an overload cut the estimate to its least, and paused two tiles of three. Four things then kept them paused.

- The first probe came after a second, and after two and four if the jam had spoilt one.
- A probe waited for the pacer to be idle. At the least estimate, sound and one tile keep it busy for seconds.
- Each probe raised the estimate by 40%, and no tile got any of that until the probes stopped passing.
- A second jam soon after the first was taken for a policer, which waits for up to 30 s.

**Fix.** For 4 s after an overload has paused a tile, a probe may go every 400 ms, at the rate that would bring every tile back (`bwe/rescue.go`). It waits only until nothing has been lost for 150 ms, and the bottleneck has no queue.
A paused tile gets what a probe has shown at once. Those probes end when one meets a queue, or when the same overload returns within 2 s of the tiles.

These are the times for which some tile was still after the jam's end, as the median and the worst of 30 jams of 0.2 to 1.5 s, 4 s apart. The viewer is 80 ms away, with three tiles of light video.

| | 60% lost | Another's queue | The same, and it spills |
| --- | --- | --- | --- |
| Before | 2.4 s; over 4 s | 0; 2.6 s | 2.2 s; over 4 s |
| Large probes, and their result used at once | 1.0 s; over 4 s | 0.4 s; 1.2 s | 0.8 s; 1.6 s |
| They do not wait for the pacer, and are refused only to a link that delivers the same twice | 0.6 s; 2.8 s | 0.4 s; 1.0 s | 0.6 s; 0.8 s |
| **And only if that came within 2 s** | 0.6 s; 0.8 s | 0.4 s; 1.0 s | 0.6 s; 0.8 s |

**With 400 seeds,** about one jam in 500 still left a tile still for over a second. There were four more causes.

| Cause | Fix |
| --- | --- |
| The overload was seen only after the jam, and the probe then waited for fresh intervals. It also left no room for a keyframe | It goes by the newest packet's delay, and tries 40% more than is needed |
| A tile that was never paused had a hole which its viewer had given up on | When the others return, it gets a keyframe if a repair was refused |
| The brake's trial began at the least estimate, and only doubled that in 700 ms | It gains at least 600 kbit/s |
| A probe of a dozen packets slipped through the jam, and the next overload ended the probes | Under the least estimate that must happen twice |

**Cost.** On a link that has really fallen to 220 kbit/s, a large probe held sound up for 190 ms in the first design, and 73 in the last, where probes had cost 61. Behind policers of 220 and 400 kbit/s, three viewers lost 26, 44, 30 and 12 of their 4,500 packets of sound in the next half minute, against 54, 13, 19 and 7.
The larger loss is behind a bucket of 60 KB, which lets the probe pass.

**Test.** `TestTilesAreBackWithinASecondOfAJamThatPasses` failed before. The whole fleet was not played again for this entry.
