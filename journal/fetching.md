# Fetching what went to a failed worker

## The problem

A crash lost every word that was said until publishers reached the successor, and every picture then waited for a keyframe. A test rig showed that browsers still have
what went to the dead worker, send it again when asked, and decode VP8 across the jump in sequence numbers. The rig had one stream, no loss and no load, and it was handed the old owner's state.
[An earlier attempt](keyframes.md#no-keyframe-carry-on-from-each-viewers-last-frame) had lost under load.

## How a successor learns each slot's numbers

To go on with no keyframe, it must know each slot's layer and what the slot added to picture ids, TL0PICIDX and timestamps. Layers advance together, so a stale layer
gives picture ids that fit, and a corrupt picture.

| Option | Verdict |
| --- | --- |
| Viewers report their last frame | The earlier attempt. It needs signalling, which a standby has just removed |
| The owner tells its standby of each change | Not built. It is fresher than the log, but still stale: an owner that is cut off goes on switching layers. It serves no other successor |
| Log each change before making it | Not built. Slots must go on switching in a store outage |
| Skip picture ids at each switch, so that stale ones never fit | Not built. They fit again some seconds later, and the viewer is frozen meanwhile |
| **Put the numbers in the checkpoints, and let the viewer check them** | |

Each keyframe names its layer and offsets in a third CSRC, and each resumed frame names those that the successor is using. If they are equal, the viewer's numbers are the same function of the publisher's as
before, however old the log's entry is. If not, the client drops the frame. That costs 4 bytes a keyframe, and an entry of about 90 bytes in a checkpoint for each change of layer.

Audio cannot be checked against a keyframe, and a talker may come back on another slot. So every audio packet names its offset, for 1.6 kbit/s a talker, and the client drops by the
publisher's own timestamps. The successor need then not know where the old owner stopped. It asks from 40 ms before the last heartbeat, which the claim now records.

## Mutes and grants

The log says since when each stream has been open, and since when each member may receive. Applying a mute or a lost grant erases that, and the owner writes a new time later. An older worker would carry the
fields along without erasing them, so they are written only from room version 4. A check by a model that had not written the code played 336 rooms in which a mute, a join or a lost grant came 0 to 300 ms before a crash. It found no packet from a forbidden time.

## Fetch or keyframe

These are runs of the simulator on three cores: 173 people with HD simulcast, 80 ms away, who change a layer every 3 s. Each row is one run, with standbys and two or three pauses. Times are in ms. Freezes and keyframes are for each 100 people who were hit.

| With no loss | Gap p50 / p99 | Freezes | Keyframes |
| --- | --- | --- | --- |
| An ICE restart and a keyframe, as released | 431 / 495 | 276 | 60 |
| A keyframe | 279 / 441 | 278 | 62 |
| Always fetch, and a keyframe too for those in doubt | 316 / **1,288** | 117 | 51 |
| The smallest layer's keyframe | 245 / 327 | 264 | 65 |
| **For each track, one or the other** | 245 / 369 | 137 | 43 |
| The same, in a later run | 234 / **721** | 154 | 42 |

| With 0.2% lost each way | Gap p50 / p99 | Freezes | Bitrate back, p50 / p99 |
| --- | --- | --- | --- |
| A keyframe | 258 / 479 | 273 | 269 / 700 |
| The smallest layer's keyframe | 245 / 379 | 232 | 1,331 / 1,511 |
| **For each track, one or the other** | 249 / 421 | 276 | 267 / 417 |
| The same, in a later run | 246 / 402 | 267 | 275 / 494 |
| The same, but fetching for viewers with losses too | 268 / 635 | 163 | 266 / 1,026 |

**We expected fetching to be a bridge that could only help. Together with a keyframe it is far worse than either.** A publisher's pacer sends at about twice its bitrate, repairs first. So 210 ms of missed video takes some 150 ms to
leave, the keyframe waits behind that, and its four large successors then keep frames 400 ms late for up to a second. So a track is fetched only if none of its viewers needs a keyframe. The publisher's partition sees only its own viewers, so in a large room both can still happen.

For the same reason video is fetched only after an outage of up to 280 ms. With an ICE restart at 80 ms, fetching made the median gap 719 in place of 431, though that run had the mistake in the pacer that is described below.

**Loss is what limits it.** At 0.2%, about one HD viewer in twelve has an unrepaired loss at the crash, by arithmetic. The publisher has forgotten that packet, and finding out takes a round trip. Guessing that all is well saves two freezes in five and adds 200 ms to the p99, which is the number that matters here.
So a viewer with a loss in the last 20 s gets a keyframe, and **in a scenario where everybody loses packets, video gains nothing.**

**The smallest layer's keyframe had the best p99 in both tables,** and we still kept fetching. Commit 6bb89415 builds it, and 58f6213e removes it. The small keyframe freezes nearly every tile and then leaves it at 180p for over a second, where fetching halves the freezes on clean links and keeps the quality.
With loss the first, third and fourth rows do almost the same thing, so 80 ms of p99 is noise here. The 721 was not traced. A viewer who cannot go on, and was not expected to fail, takes about that long to find out and get her keyframe.
The two designs can be combined, with the small keyframe for tracks that are not fetched. [A later entry](viewers-in-doubt.md) does that, compares the designs at full size, and replaces the rule of one or the other.

### What keyframes on one layer would allow

Chromium can make a keyframe [on only the layer that is asked for](layer-changes.md). These runs had the simulated encoder changed to do that, with 0.2% lost:

| | Gap p50 / p99 | Freezes | Bitrate back |
| --- | --- | --- | --- |
| Everybody takes the smallest layer's keyframe | 246 / 380 | 275 | 1,372 / 1,790 |
| Always fetch; those in doubt take their own layer's keyframe | 234 / 852 | 68 | 241 / 1,393 |
| Always fetch; those in doubt take the smallest layer's | 220 / 450 | 40 | 1,462 / 1,810 |
| The same, but losses are no cause for doubt | 236 / 944 | 67 | 251 / 1,626 |

The third row has a seventh of today's freezes on lossy links at about the same p99, and is the next thing to build. It needs the log to know which publishers key one layer at a time, since for the others it is the row with 1,288.

## Sound

The simulator's listener does not stretch sound, so it counts a fetched frame that comes late as lost: about 70 ms, of a gap of 180.

- **Live sound must wait for what was said before it.** At first it went ahead and left holes for the rest, which then reached the application out of order. It now waits for a round trip and 50 ms at most.
- **The request is by index, and the log predicts that from the time.** That is wrong after a pause, so a paused stream is logged as such. Until then such a talker was held for nothing: the audio gap's p99 was about 330 ms, and is now 180 to 203.
- **The client drops repeats whether or not they are marked as resumed.** In an isolation a listener heard one frame from both owners.

## Real browsers

`sdk/js/test/resume.measure.ts` has Chromium and Firefox each send two layers with temporal layers, and a tone, 80 ms from an idle worker. Each watches the other's smaller layer.
Cells are medians and worst cases in ms, for a Chromium viewer and then a Firefox one.

| A pause, in five calls | Video gap | Sound concealed | Keyframes |
| --- | --- | --- | --- |
| A standby and a keyframe | 169 (189), 185 (215) | 178 (196), 167 (188) | 11 |
| Fetching | 151 (167), 168 (201) | 108 (144), 121 (152) | 0 |
| The same, with `bufferMs` at 250 | 57 (87), 53 (66) | 0 (0), 0 (0) | 0 |

- The first row leaves out the sound of one call, which counted 3.5 s as concealed though sound was back in 123 ms. The talkers had probably changed slots.
- **Faults in quick succession flatter it.** Eight pauses 5 s apart had median video gaps of 53 and 67 ms, and no concealment after the first, because the first had deepened the buffers. The table has a new call for each fault.
  With the deep buffer, 5 of 16 such later trials concealed 20 to 179 ms.
- With 2% lost, where every crash takes a keyframe, 40 pauses had video gaps of 199 (300) and 200 (267), and no spoilt picture among 10,815. Getting there took [two fixes](bugs/680-pictures-after-a-crash-with-loss.md).
- No browser sent two different packets under one index, in any of these.
- A browser asks for a keyframe once at the jump, needed or not, and then not for 3 s. So that request is ignored, and the SDK asks again if frames come and none is decoded.

## Mistakes

- A checkpoint that came while a slot waited for its first packet erased the numbers that it was about to use. The tag showed the wrong offsets, so clients would have dropped those frames.
- The simulated publisher sent again what was still in its pacer, which a browser does not. That made the p99 of fetching 1,663 in place of 1,288.
- With an ICE restart at 720p, 12 kills showed 5 pictures that were older than one before. A resumed slot that was stopped could start again from a cached keyframe that it had already passed, and no longer can.
  That this was the cause is a guess: 24 such kills at 360p showed none, and [neither did 64 later ones at 720p](bugs/712-pictures-going-back.md).
