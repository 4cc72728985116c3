# VP9, AV1 and thumbnails

**The problem.** Traffic costs users hundreds of times more than CPU. At equal PSNR, VP9 had saved a third of a large tile's bytes in a trial, and AV1 two thirds of a screen's. But not every viewer has them, and nothing is transcoded.

## A track changes its codec

| Option | Verdict |
| --- | --- |
| Publish a new track in the other codec | Every viewer sees a track end and begin, and a released client knows no VP9 track at all |
| Send both codecs | It doubles a publisher's CPU and uplink |
| One track, known by VP8, whose payload type changes | Chosen. Both browsers change a sender's codec with no offer, on the same SSRCs. Rosters, recorders and released clients see what they always saw |

The forwarder already had *runs*, for a layer whose numbering breaks. A newer packet of another codec begins a new run, so slots wait for its keyframe, and nothing else knows of the change. A packet of the old codec that comes late is dropped.

**Who counts.** The first design counted a track's subscribers, and kept a hold of 20 s in the owner. A model that reviewed it found two faults. A successor would not know of the hold, and would change the codec in the middle of a takeover.
And a player or a recorder follows the talker, so each new talker would begin with a second of black. Now everybody who may watch counts from her join, which is before her media is up. That set follows from the room's state, so the owner keeps nothing, and the hold is the publisher's.
The price is that one old client keeps a whole room in VP8. At first every WHEP player and recorder did too, which [has since changed](recorded-codecs.md).

**Resuming.** VP9 has picture ids, so it resumes after a crash by the same logged offsets as VP8. A VP9 frame names its references by those ids, so frames that a slot leaves out keep their gaps, where VP8's are closed.
Chromium numbers its pictures straight on through a change of codec, so a packet's tag also tells the codec. Otherwise a crash just after a change could feed VP8 to a VP9 decoder.

AV1 has no counters without the dependency descriptor, which takes LiveKit 1,500 lines. It is treated as H.264 is: no thinning, no padding, and a keyframe after a crash. A page of text is a third of VP8's, so we took that keyframe for cheap. It is not, and screens [went back to VP8](bugs/4140-a-still-screen-in-av1.md).
A viewer who needs frame trailers rules AV1 out, since a trailer would become part of the last OBU's length.

## Thumbnails

A browser sends at most three layers, so the lowest must serve both a tile of 320 pixels and one of 160.

| Option | Verdict |
| --- | --- |
| The worker drops a temporal layer for small tiles | A thinned slot cannot resume after a crash, and the picture stays too large |
| A lowest layer that is always small | A tile of 320 pixels would need the middle layer, at four times the bytes |
| The publisher halves the lowest layer's frame rate, and shrinks it while every viewer has said that less will do | Chosen. It is one more level of the demand that already pauses layers, with the same linger |

A thumbnail's next frame is on average 17 ms further away, which a crash's gap also pays. One viewer with a larger tile keeps the layer at its full size for everybody.

## What each gained

One run each of `sdk/js/test/bytes.measure.ts`: kbit/s with all headers, and luma PSNR against the original at the layer's own size. The film is `examples/face` 4 and 3 of OpenTalker/video-retalking, side by side.

| Tile | VP8 | VP9 or AV1, at the first rates | With the final rates, 15 frames a second and shrinking |
| --- | --- | --- | --- |
| 1,280 | 1,596: 41.3 | 1,107: 41.4 | The same rate |
| 640 | 512: 39.1 | 410: 38.7 | 425: 39.1 |
| 320 | 170: 35.7 | 162: 36.8 | 97: 35.7 |
| 274 | As 320 | As 320 | 62: 33.3, at 135p |
| 180 | 170: 35.7 | As 320 | 39: 32.8, at 90p |
| A screen of text | 819: 37.5 | 276: 46.3 | The same rate |

The first rates fell by a fixed share at each doubling of the width. That left 360p 0.4 dB worse and 180p 1.1 dB better, so each size now has its own share. The two smallest pictures have a lower PSNR at their own size, and were not scored at the tile's.

**Not built.** LiveKit's clients send [VP9](scalable-vp9.md), but no AV1. Safari plays VP9 if it says so, but sends VP8, since nobody has run its VP9 simulcast.
