# What a whole meeting costs in bytes

**The problem.** [VP9, thumbnails](codecs.md) and [the gate on silence](silence.md) had each been measured alone, once, between two pages. The targets are for whole meetings, in turns with the last release: 30% fewer bytes for five people within 0.3 dB, 3.5 Mbit/s for a gallery of 49, and half of 750 kbit/s for a screen.

## The rig

`sdk/js/test/bytes.measure.ts` holds each meeting on this build, on b198e301 with its own SDK, and on LiveKit 1.13.11 with `livekit-client` 2.26.3. [The manual](../docs/performance.md#bytes) has the totals.

| Choice | Why |
| --- | --- |
| Count the transport's bytes, and add 28 for each datagram | RTCP, padding and probes are then in, and the same counters serve all three servers. Connectivity checks are counted at an assumed size, and signalling is left out |
| Score a picture at its tile's size | The first rig scored each layer at its own size, which hides what shrinking loses |
| LiveKit's client has `adaptiveStream` and `dynacast` | Both are off by default. Without the first, every tile would get 720p, which no real app does |
| Noise at -60 dBov in every open microphone | Digital silence would make any DTX look perfect. No noise suppression runs, which is hard on DTX |
| 49 real encoders, seven to a page, from a 360p film | Recorded frames could not follow a thumbnail's demand. The lowest layer is the same as from 720p |

## Where the bytes go

These are kbit/s for one viewer, in the first round. No round had a retransmission or parity, since nothing was lost.

| Meeting | Server | Video | Sound | RTP headers and padding | IP, UDP, tags, RTCP and checks | Packets a second |
| --- | --- | --- | --- | --- | --- | --- |
| Five people | lantern | 1,298 | 38 | 51 | 84 | 225 |
| | b198e301 | 1,961 | 104 | 92 | 145 | 396 |
| | LiveKit | 2,168 | 325 | 81 | 153 | 486 |
| Gallery | lantern, 49 tiles | 2,557 | 47 | 181 | 295 | 804 |
| | b198e301, 32 tiles | 4,830 | 47 | 238 | 380 | 1,054 |
| | LiveKit, 49 tiles | 7,819 | 96 | 291 | 417 | 1,331 |
| Screen | lantern | 176 | | 7 | 12 | 31 |
| | b198e301 | 587 | | 16 | 27 | 71 |
| | LiveKit | 1,921 | | 48 | 66 | 215 |

Of the 830 kbit/s that five people save, video is 663, sound 66 and the headers of fewer packets 102. All three targets were met at the first try, so nothing was changed.
What is left is 88% payload of video at the encoder's set rate. A thumbnail takes about one packet for each frame, so its headers can shrink only with its frame rate.

## What the savings cost

- **A gallery's tiles are 3.5 dB worse than the release's,** and have half its frames. A tile of 274 pixels is sent 240. The layer of 320 pixels would match the release, at about 4.9 Mbit/s by the five people's small tiles. The target names no quality, so the smaller stays.
- The five people's small tiles are as sharp as before, at half the frames. PSNR does not see that.
- LiveKit's pictures are 0.4 dB better in the large tile and 1.1 dB in the small, for 85% more bytes.

## What went wrong

- On four cores, Chromium lowered the large tile to 540p at 22 frames a second, and the total looked a quarter better than it is. So each row names what limited any encoder.
- In the second round the host took much of the machine's CPU. The release's five people fell to 540p at 10 frames a second, and its screen to 11. A fourth pair of each, for both builds, replaces that round in the manual. The starved figures were 1,100 and 663 kbit/s, beside 1,467 and 195 for this build.
- Each server's quality for the screen varies by a few decibels, as it depends on which frames of the scrolling are sampled.
