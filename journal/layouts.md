# Layouts for recordings

## The problem

A recording showed one picture with no names. While somebody with no camera talked, it showed the last speaker's face, and a screen hid everybody. A model that tried to move a product here said that no customer would accept it.
The aim was a grid and a speaker layout with no browser, and nine people at 720p on one core. Unless a figure is given, an option below was rejected by reading.

## Who composes

| Option | Verdict |
| --- | --- |
| A browser, as LiveKit's egress has | It is what we set out to avoid |
| One ffmpeg with a filter graph | Its inputs are fixed at its start, so each join would restart the encoder. A still screen would hold up the other inputs |
| Decode at the track's own size, and scale in Go | Nine 720p tracks are 370 MB a second through pipes |
| **An ffmpeg for each tile, which decodes and scales. Go copies the tiles into one picture** | Chosen. Only tiles cross the pipes, which is one picture's worth, and a track that breaks its decoder harms no other |

An ffmpeg's size is fixed too. So a tile that changes gets a new decoder, which takes 60 ms of CPU to start. It begins at the last keyframe if that is under 2 s back. Otherwise the recorder asks for one, and Go scales the old decoder's pictures meanwhile.
Each track's frames are kept from its last keyframe on, up to 8 MiB, so a decoder that dies or stands still is replaced with no loss.

A damaged frame yields no picture, and so does a decoder that stands still. Waiting for both would let one person's noise stop a recording, and waiting for neither would freeze tiles on a busy machine.
The pipe tells them apart: a decoder that has read everything and made nothing is not waited for.

The worker used to choose the one picture. Now the recorder chooses, from the roster and the loudest talker, and subscribes like any viewer. The layout is in the room's log, so the next recorder has it.

## Names

| Option | Verdict |
| --- | --- |
| Go's `x/image/font` | It shapes nothing, so Arabic and Devanagari would be wrong |
| ffmpeg's `drawtext` | It takes one font, and 5.1 has no shaping |
| **ffmpeg's libass, once for each batch of new names** | Chosen. It shapes, orders right-to-left text, and asks fontconfig for each character |

libass reads `{` and `\` as markup, so both are escaped. We looked at frames with Latin, Cyrillic, Chinese, Korean, Japanese, Arabic, Hebrew, Devanagari and Thai names, and one made of markup.

## Cost

Nine cameras and nine open microphones for 15 s, in cores, with the start and the finish. The machine was a Xeon whose other cores were all busy, and each figure is one run.

| Cameras send | Layout | Bilinear scaling | By area, as chosen |
| --- | --- | --- | --- |
| 180p, 360p and 720p | Grid | 0.83 | 0.81 |
| | Speaker | 0.67 | 0.56 |
| Only 720p | Grid | 1.23 | 1.11 |
| | Speaker | 0.97 | 0.79 |

So at first the aim was met with simulcast, and missed by a tenth without it. The runs differ by more than the change explains. Alone, 15 s of one 720p track took 0.66 s to decode, and with scaling 0.71 s (fast bilinear), 0.75 (area), 0.82 (bilinear) or 0.97 (bicubic).
Fast bilinear skips pixels, so it was not taken. Nor, then, was x264's `superfast`, which saved 0.04 cores and made the file 23% larger.

### Cameras with no simulcast

In a grid of nine, decoding took about 0.45 cores, encoding 0.3, scaling 0.13, the recorder itself 0.15, and starting a dozen ffmpegs 0.06 of so short a recording.

| Change | Gain in cores | Price | Taken |
| --- | --- | --- | --- |
| Listeners' tiles at half the rate, if their layer is three times too high | 0.09 to 0.13 | Less smooth faces, never the speaker's | Yes |
| x264's `superfast` at CRF 24 | 0.06 to 0.19 | Files are up to a fifth larger | Yes |
| Frames go to a decoder in batches of half a second | 0.03 to 0.05 | A second of pictures in memory | Yes |
| A wider pipe to the encoder | Within the noise | None | Yes |
| One thread for the encoder | 0.01 | 1080p needs more | No |
| No loop filter in the decoders | About 0.12 | The error builds up: 49 dB at first, and 36 dB after 10 s of real faces | No |
| Scaling from every second line | Up to 0.06 | It blurs a camera that has lowered its size, and ffmpeg's filter cannot tell | No |

The first three and the encoder's threads were each measured by themselves, three times on an idle EPYC, where the first version took 1.14 to 1.40 cores, and four copies of the new one side by side 1.02 to 1.15.
On the busy Xeon, in turns, the first version took 1.04, 1.04 and 1.24 cores, and the new one 0.85, 1.07 and 0.98. So the aim is now about met there, with no margin. What is left is mostly the decoding of 270 frames of 720p a second.

### Real faces

All of that was measured with a test picture, which is far cheaper to decode than people. With a film of two faces, on a Xeon whose other cores were all busy, a grid took 1.8 to 1.9 cores without simulcast in VP8, 2.05 in VP9, and 1.22 with simulcast in VP9.

| Share of that Xeon's core, in a grid | VP9 with simulcast | VP8 with only 720p |
| --- | --- | --- |
| Decoding | 0.37 | 0.9 |
| x264 | 0.37 | 0.35 |
| The recorder itself: Opus, copying, captions, receiving | 0.20 | 0.19 |
| Scaling | 0.09 | 0.10 |
| Loading ffmpeg's libraries, which is once | 0.06 | 0.06 |

| Change | Result | Taken |
| --- | --- | --- |
| x264's `ultrafast` | 0.13 cores less, and 1.2 dB worse at the cap on the rate | No |
| `superfast` without partitions, weights, adaptive quantization or CABAC | Within the noise | No |
| Every listener in a small tile at half the rate, with her highest temporal layer left undecoded | See below | Yes |

On an idle EPYC, in turns, that took a grid with simulcast from 0.75, 0.80 and 0.96 cores to 0.69, 0.73 and 0.69 in VP8, and from 0.66, 0.70 and 0.87 to 0.58, 0.63 and 0.61 in VP9. The host disturbed the third run of the old build, so the gain is about a tenth.
We had expected a quarter. The benchmark's clips have a keyframe every second, which holds half of their bytes or more, and is never left out.

With real browsers in a grid, listeners had 15 to 17 pictures a second, and each was back at 30 once she spoke: Chromium in VP8 and VP9, and Firefox in VP9. No picture was damaged. The first fell to 6 for two seconds as she opened her microphone, which was not traced.

**Without simulcast the aim is missed,** at 1.16 to 1.41 cores for a grid. Such a stream has no temporal layers, so all 270 frames a second must be decoded. By itself, one such stream took 0.10 of the busy Xeon's core in VP8, and 0.13 in VP9, with ffmpeg 5.1, ffmpeg 9 or libvpx alike.
Nine are then about a core before anything is drawn. Only skipping the loop filter lowers that, by two fifths in VP8 and little in VP9, and its error builds up. The browser SDK always sends 720p with simulcast, and LiveKit's does by default.

## Wrong guesses

- We cut to a new scene as soon as it was chosen. A shared screen's card then flashed up before its first frame. A scene now waits up to 0.7 s for its new tracks, which the programme's delay hides.
- ffmpeg's `-avioflags direct` was to save a copy of each picture. On the encoder's input it lost the first bytes, so every picture was shifted sideways and its colours further. All tests passed, and only a look at the frames showed it. A test now watches the edge.
