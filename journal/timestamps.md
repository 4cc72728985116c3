# Trusting no publisher's clock

## The problem

A slot added a constant to its publisher's timestamps, and looked again only when they strayed by a second. Four faults came of that, and of taking arrival for capture.

| Input | Before | Test |
| --- | --- | --- |
| A clip of 800 ms that loops, or no timestamps at all | "The timestamp goes back by 37440"; every frame alike | `TestAPublishersTimestampsNeverTakeAViewersBack` |
| A clock 1% fast, in 10 ms packets | 12,791 of 15,000 frames heard. At 3%, a step back after a pause | `TestATalkerWithAFastClockIsHeardForGood` |
| A loud talker in bursts of 120 ms, among three open microphones | 0 of 540 packets heard. Frames of 120 ms on a perfect link did the same | `TestATalkerIsChosenHoweverHerPacketsArrive` |
| 105,000 packets lost on the way up | 0 of 30 frames afterwards | `TestVideoReturnsAfterAnyLoss` |

## Where to repair

| Option | Verdict |
| --- | --- |
| In each slot, by a new segment at each break | The work is per viewer. Frozen timestamps need a segment a frame, and a slot keeps 24 |
| Drop what goes back | A looping bot would show its clip once |
| **Once, on arrival** (`forward/timeline.go`) | Slots get a layer whose numbers rise with the index. An honest publisher's are untouched |

A frame that does not move forward is put after the last by the time between their arrivals, or for audio by the duration in its
first byte, so that jitter does not get into the sound. A late packet must fit between its neighbours in the cache.

We thought that this made the slots' output ordered by construction. The fuzzer failed on 9 of its first 40 rooms, and then on 39, 22 and 3 of 3,000:

| Found | Could an honest publisher cause it? | Cure |
| --- | --- | --- |
| A late packet filled a hole under the old offset, after the slot had been retimed backwards | Yes, by reordering in a burst | Earlier segments are capped where the new one begins |
| A late packet's neighbours had left the cache | Hardly | The newest evicted packet is kept as a bound |
| A late packet was the newest that the viewer got, since only dropped frames followed it | Yes | It is held to the clock like any other |
| A loss inside a dropped frame counted that frame twice, and the picture id stepped back | **Yes: any loss at a reduced frame rate** | Count by timestamp alone |
| Packets of one frame named different temporal layers | No | A frame has its first packet's |

The first cap gave a late frame the very timestamp of the next, which a real-process test with 75% loss noticed. It now stays below, and [several keep apart](bugs/474-repairs-under-one-timestamp.md).

Two more came from taking the newest index for the newest frame. A frame that arrived late, behind padding, was merged into the one before. And after a drain from a release
with no timeline, a repair was taken for the newest frame, so every later picture id was one too low and the camera stayed undecodable. An outside check of a rolling upgrade found the second
(`TestALateFrameKeepsItsOwnNumbers`). Order alone, which is all that the fuzzer checks, was kept in both.

One case is left. A successor to a crash skips picture ids for 120 frames a second. More than that, for long, can make the id of its first keyframe seem to go back.

## A fast clock

Audio cannot be squeezed, so a fast talker's slot runs ahead of the room's clock. The log already followed that lead, but at one second the slot tried to
go back at every packet, each time stepping 20 ms for a 10 ms frame, and ran away.

| Option | Verdict |
| --- | --- |
| Drop a frame whenever the lead has grown by one | A click every second at 1%, where the listener's decoder would have hidden the drift |
| **Keep the lead** | Nothing is lost. It costs a checkpoint for each 25 ms of drift |

The lead is capped at an hour, which 1% reaches in four days and 100 ppm in over a year. A long lead is kept through pauses, or a listener would take each pause for delay.

## Talkers

The contest for a slot now adds up the sound's own duration, and a lapse is a gap between captures. That alone was not enough: a holder who sent nothing
for 100 ms had "stopped", so she would have lost the slot after every burst. A track is now waited for half as long again as its longest recent pause within unbroken sound.

## H.264

Any SPS counted as a keyframe. A keyframe is now an IDR picture, and starts at the parameter sets before it, in whatever packets and order they came.
Five of the eight ways to packetize in `TestALateViewerOfH264StartsAtADecodablePicture` gave a late viewer no decodable picture before.

For a keyframe without them, the worker sends the last ones seen as an extra packet. Doing that for every keyframe would be simpler, but the extra packet is
in no cache and cannot be asked for again. A drain passes the sets on. A crash loses them, so a publisher that sends them only once must send them again when asked for a keyframe.
