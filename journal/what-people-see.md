# Measuring what people see

## The problem

The simulator's one figure for media was the longest gap between frames as they arrive. With real media that misleads in three ways.
A paced keyframe or one repair passes 100 ms, so `frozen_ms` read about 2,700 of 5,000 ms with no fault at all. The wait for a track's first picture was
charged to whichever fault was near, so `real-all-hands` failed with about 30 "bystanders" in every run. And behind a `downlink` video was not judged, so a drain with a gap of 657 ms passed.

## Freezes and lost speech

The checker now plays each tile from behind a jitter buffer, and counts freezes by the rule of WebRTC's statistics. The buffer is ours, and far simpler than a
browser's: the mean delay, plus 30 ms, plus 2.33 standard deviations. We set those numbers beforehand, and then fed the player the arrival times of a real Chromium viewer, over six
calls of a minute with six crashes and three drains each.

| Publisher and film | The player's freezes | Chromium's |
| --- | --- | --- |
| Chromium: moving, soft, sharp | 6, 6, 6 of 1,835, 2,262, 1,986 ms | 6, 6, 6 of 1,862, 2,278, 2,043 ms |
| Firefox: moving, soft, sharp | 7, 7, 7 of 2,439, 2,401, 2,125 ms | 6, 6, 6 of 2,261, 2,279, 1,967 ms |

The first comparison was up to 37% short, and we suspected the buffer. The recording was at fault: a successor's first packet is empty and has a timestamp of its own, and the
recorder took it for a frame, which cut each freeze in two.

Speech uses the same buffer, and a frame that is missing or late is 20 ms lost. That has not been compared frame by frame. Chromium concealed 176 to 351 ms at a crash in a first round of such calls,
and simulated listeners lose about 300. A real buffer also stretches sound, which this one does not.

## The time until the bitrate is back

| Option | Verdict |
| --- | --- |
| Bytes a second, for each viewer | Not built. A viewer who changes layer every 3 s moves her own bitrate tenfold |
| Bytes a second, summed over the affected | Not built. The burst of keyframes passes 90% by itself, and the sum hides the few who stay low |
| **Nominal rates of the layers shown, against the least that she has asked for since** | Chosen. It takes the end of the last dip, so a successor that starts high and then falls is caught |

## A first picture

Its limit is 200 ms plus the viewer's and the publisher's round trips, from when the track became due. With no delay that is the old limit near a fault, and 100 ms
stricter away from one. The review of this change found it as strict with no delay, and pointed out that a wait which starts at an acknowledgement needs only the
publisher's round trip, since the acknowledgement and the picture share the viewer's path. We kept both, which a camera that comes on does need. In `real-all-hands` the limit is 360 ms, and the p99 was 177 to 182.

## Poor paths

| Option | Verdict |
| --- | --- |
| Play each scenario twice, once with no faults | Not built. It doubles every run, and the machine differs between the two |
| Test the count of long gaps against the calm rate | Not built. One loss at a publisher stops 250 viewers, so the gaps are far from independent |
| Limit each gap to the longest calm one | Not built. With equal times the longest gap is in the fault's window in half of all runs |
| **The same people's calm p99 plus 200 ms, passed by over 1% of them, on three tracks** | Chosen, in addition to the old limits |

With calm gaps of 95 ms the limit is 295, so the drain of 657 ms fails. That is shown on a staged run in virtual time, and not with the capped relay that first gave it.
In 12 runs of `real-storm` with 0.2% loss in which we looked, the rule raised no alarm, and the bystanders' control was 233 to 319 ms at p99.
It is blind to a fault that adds less than 200 ms, to a group with fewer than three people hit, and to a run with less than a second of calm.
