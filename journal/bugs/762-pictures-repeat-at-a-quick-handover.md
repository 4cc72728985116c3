# A track's file repeats a few pictures after a quick change of recorder

This is open. The outside check saw the picture from 16.00 s after the one from 16.13 s, when a recorder took over at once from one that had lost its gateways.

**Cause, by reading.** A new subscriber is sent a track from its last keyframe, which can be from before the previous recorder stopped. The new part needs those frames
in order to decode the later ones, so it writes them at its own start, 1 ms apart. Nothing is lost, and times still rise. A programme shows only the newest picture, so it is not affected.

| Possible fix | Drawback |
| --- | --- |
| Clear VP8's `show_frame` bit | H.264 has none |
| Wait for a fresh keyframe | It loses media, and a still screen sends none |
| When joining, drop the earlier part's frames from the later one's first keyframe on | The finisher must parse clusters. This is the right one |

**Test.** `TestFramesThatTwoPartsHaveAreInTheFileOnce` is marked as a known bug.
