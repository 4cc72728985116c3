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

So the aim is met with simulcast, and missed by a tenth without it. The runs differ by more than the change explains. Alone, 15 s of one 720p track took 0.66 s to decode, and with scaling 0.71 s (fast bilinear), 0.75 (area), 0.82 (bilinear) or 0.97 (bicubic).
Fast bilinear skips pixels, so it was not taken. Nor was x264's `superfast`, which saved 0.04 cores and made the file 23% larger.

## Wrong guesses

- We cut to a new scene as soon as it was chosen. A shared screen's card then flashed up before its first frame. A scene now waits up to 0.7 s for its new tracks, which the programme's delay hides.
