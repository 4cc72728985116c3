# Quality, one person's story, and recording

## Who is "away"

Others saw a frozen tile for 42 s when somebody's laptop slept. Silence alone is no evidence: a muted listener in a quiet room sends nothing.
So 1.5 s of it counts only for somebody who was sending an unmuted track, or has no signalling. Somebody who is only sent media gets 8 s, since
reports on audio may be 5 s apart. In the example app's test the host's page showed it 1.6 and 1.8 s after two browsers were stopped.

The list has only those who are not good, and is sent when it changes. It would be longest just when a network or gateway is in trouble, so from 32
people up it has only those who are sending, and never over 100. Downlink loss comes from transport-wide feedback: NACKs, which the old log line used, show none for a listener.

Measurements are not in the room's log, which would cost a write for each person every few seconds. The admin API asks the owner, and
answers without them after a second, since an operator needs the rest most when the owner is in trouble. It is `?include=connections`
and not a path of its own: behind a proxy that decodes paths, a further `GET` suffix would have made more room names unusable.

A worker cannot tell a TURN server from a NAT, so the browser reports its candidate's type.

## Recording

Each slot's timestamps already follow the room's clock, so a time of capture needed no header extension: the Go client unwraps them, and
takes the slot's skew from sender reports. With five Go publishers and a killed worker, ffmpeg found every flash and tone within 8 ms of the first file's.

The recorder writes a file for each track, since Matroska lists its tracks at the start. `ebml-go`'s block writer moves a file's first
frame to time 0, which would undo the sync, so the recorder marshals clusters with the same library.

H.264 has no picture id and no mark for a frame's first packet, so a frame is decodable if it directly follows the last one. Padding must then count as
received. It is off by default, because existing programs take every video frame for VP8.

In browsers we first compared each flash of a shared tab with its tone, and found a tenth of them 270 ms late, exactly 10 s apart. We suspected the
sender reports. The file had no frames for 350 ms there, with no loss: Chromium had captured none, each time that the tab's counter lost a digit.
The test now takes a flash to lie between two frames.

## Dense text on a thin link

`sdk/js/test/screen.measure.ts` shares a real 1080p tab full of 15 px text, with a new page every 8 s, to a viewer at 1 Mbit/s. The aim is 5 s a page.
It took 6 to 7 s, and we suspected that the worker sent pages twice. It did not: the link was full of one frame. While a page is still, Chromium lowers its quantiser
step by step, and then encodes the next page at that quality, in 600 to 860 KB. At the worst quantiser the same page has 270 KB.

| The publisher's encoder | A new page's first frame | Each page at the viewer |
| --- | --- | --- |
| 2 Mbit/s | 270 to 860 KB | 6.1 to 6.9 s |
| 1 Mbit/s (chosen) | 270 to 360 KB | 3.0 to 5.2 s; 13 of 15 under 5 s |
| 750 kbit/s | Not measured | 5.1 and 6.2 s for the first two, then 2.8 to 4.1 s |
| Two temporal layers | 680 to 960 KB | Not run |
| Two thirds of the size | 430 KB | Not run |
| At least 5 frames a second | About 270 KB, and up to 2 MB of sharpening | Not run |

All ran on a machine with a load of 30 to 95 on 32 cores, where encoding a page alone took up to 2 s. So the aim is not yet met for every page, and this is a measurement and no test.
The price is that everybody's text takes longer to sharpen. A track whose `contentHint` is `motion` keeps 2 Mbit/s. A second layer for thin links would avoid the price, and is untried.
On 14 hyperthreads that did nothing else, seven pages in a row took 3.7 to 4.8 s.
