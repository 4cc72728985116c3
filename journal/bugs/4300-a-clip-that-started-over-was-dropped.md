# 4300. A clip that started over was taken for a repeat

**Found by** a model that published a stored clip, and started it again at each request for a keyframe. In this form it was never released.

**Showed as** 20 s with no frame for a Go viewer after a crash in an outage, though every packet came.

**Cause.** A slot's new SSRC may begin at a keyframe that the client has played. The client finds such repeats by their checksums alone. A clip's new keyframe has the same bytes as its last, and so has all that follows. The list of checksums had grown from 32 frames to 1,025, for the sake of still screens.

**Fix.** Only frames of one epoch are repeats, since a successor to a crash has none of the old ones. Within an epoch, the client watches the timestamps of what it drops. Repeats are stamped in the past or a millisecond apart, so once they have taken 400 ms more than that, it asks for a keyframe.

| Option | Verdict |
| --- | --- |
| Compare the keyframe's time of capture | No. The worker stamps a repeated keyframe just after the last frame that it sent, which is about where a new one lies |
| Stop dropping once frames seem new | No. Their keyframe has been dropped, so they would be decoded from the wrong picture |
| Have the worker tag repeats | Not built. It is exact, but changes the protocol for a rare case |

**Test.** `client.TestAClipThatStartsOverOnANewSSRCIsPlayed` lost all 100 frames before, with and without a crash.

**Cost.** Such a clip can still lose about 400 ms when its slot changes SSRC under one owner.
