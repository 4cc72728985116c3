# 2042. A recorder's stop once left a hole of 5.6 s

**Found by** a model that tested recorders on crowded cores.

**Showed as** a hole of 5.6 s in an HLS recording after a SIGTERM, with "ffmpeg has stopped taking media" in the log.

**Tried.** We stopped recorders 42 more times under an mp4 and an HLS recording, beside other tests. No hole was over 0.7 s, and nothing logged an error.

**Guess.** The recorder gives ffmpeg up when a write has waited for 3 s, and loses what it has yet to encode. Those 3 s, the programme's delay of 1 s and a segment of 1.6 s make 5.6 s. We do not know why ffmpeg took nothing.

**Fix.** Whatever stops ffmpeg, giving it up must not lose what it was given. The programme now keeps the raw pictures and sound of the segment under way, which is about 90 MB at 720p. An encoder that dies, or takes nothing for 8 s, is replaced, and the next begins at that segment with its timestamps moved on.
A segment is exactly 75 frames of AAC, so the seam is like any other but for 21 ms of sound. A programme that falls 30 s behind used to drop those 30 s. It now hands the recording over, and encodes what it holds. Its part pulses meanwhile, so that a finisher waits.

| Option | Verdict |
| --- | --- |
| Only wait longer | A killed encoder would still lose up to 3 s |
| Keep the tracks as they came, and decode them again | A browser's last keyframe can be minutes old, and the mixer has state too |
| **Keep what the encoder was given** | Chosen. It costs one copy of each picture |

**Test.** `TestAnFFmpegThatDiesOrStandsStillLosesNothing` kills ffmpeg and then stops the next, under an MP4 and an HLS recording, and wants no hole.
