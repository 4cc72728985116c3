# VP9 and AV1 for recorders, WHIP and WHEP

**The problem.** A recorder or a WHEP player [counted as a viewer who lacks VP9](codecs.md), so it put its whole room back in VP8. That lost the saving in every recorded meeting. WHIP took only VP8 and H.264.

## A recording of tracks

A Matroska track has one codec, and a room's track changes codec when an older client comes or goes.

| Option | Verdict |
| --- | --- |
| Keep VP8 while tracks are recorded | It is the problem |
| Transcode the other runs when finishing | The format promises what was sent, and needs no ffmpeg |
| Several Matroska tracks in one file | Players show only the first |
| One file for each codec | It needs no limit on files. But both files would have gaps that only the other fills |
| **One file for each run** | Chosen. An app already handles that, since it looks like a camera that was published again |

A sender could make a file of every frame, so runs are limited by time. Recorders keep no cluster version, and one of the last release could be left running. It would have put VP9 behind a header of VP8, and then removed the parts.
So the manifest's key for such a run is `7-1`, which that recorder cannot parse. It fails, and removes nothing.

## A programme

A decoder gets frames only up to a change of codec, and the next starts when that keyframe is due. ffmpeg's own AV1 decoder needs a graphics card, so a recorder asks its ffmpeg once for libraries, and takes AV1 only if it has one.

A browser may send VP9 with spatial layers in one stream. The Go client joins those into a superframe. We first gave that to ffmpeg's own decoder, and the test of stamps passed.
Counting the decoded pictures then showed two for each frame, the smaller first, which was the one that was drawn. libvpx puts out only the best. It took 1.8 to 1.9 s for 15 s of 720p, against 2.15 for ffmpeg 5.1's own.

## WHIP and WHEP

| Question | Choice | Why |
| --- | --- | --- |
| An encoder prefers VP9, and also has VP8 | VP8, unless the URL says otherwise | It cannot change later, and a released viewer would lose its picture |
| A player offers VP9 | It gets that only if it is a browser, by the `Origin` header, or says `codec=any` | MediaMTX offers every codec, and stops at a change. Nothing in an offer tells the two apart |
| A player says `codec=vp9` | It gets only tracks whose own codec that is | A camera of the SDK would go dark whenever an older client joined |

The room no longer asks whether a viewer is a player. The gateway gives a player the payload types that it can follow, and the one rule for all viewers does the rest.

**Not built.** The Go client sends no AV1. GStreamer's AV1 payloader is not in Debian, so only Chromium has published that by WHIP.
