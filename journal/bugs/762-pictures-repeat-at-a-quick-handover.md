# 762. A track's file repeated a few pictures after a quick change of recorder

**Found by** the outside check, which saw the picture from 16.00 s after the one from 16.13 s.

**Cause.** A new subscriber is sent a track from its last keyframe, which can be from before the previous recorder stopped. The new part needs those frames to decode the later ones, so it writes them at its own start, 1 ms apart.

**Fix.** A part's manifest has a checksum of each track's frames from the last keyframe on. It also has that checksum, and a byte offset, after each frame from before the part began.
If one of those equals the earlier part's last, the finisher goes on from that offset. The decoder is then in the very same state, and no cluster is parsed.

| Other fix | Drawback |
| --- | --- |
| Clear VP8's `show_frame` bit | H.264 has none |
| Wait for a fresh keyframe | It loses media, and a still screen sends none |
| Drop the earlier part's frames from the later one's first keyframe on | We had taken this for the right one. But a slide that stood for minutes would then appear only at the handover |

**Test.** `TestFramesThatTwoPartsHaveAreInTheFileOnce`, and `TestPicturesAreLeftOutOnlyIfTheEarlierPartEndsWithThem`.

**Cost.** About 40 bytes of manifest for each such frame, up to 128 of them. If the two recorders had different layers, the later frames cannot be spared, and still repeat.
