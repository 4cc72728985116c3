# 2042. A recorder's stop once left a hole of 5.6 s (not reproduced)

**Found by** a model that tested recorders on crowded cores.

**Showed as** a hole of 5.6 s in an HLS recording after a SIGTERM, with "ffmpeg has stopped taking media" in the log.

**Tried.** We stopped recorders 42 more times under an mp4 and an HLS recording, beside other tests. No hole was over 0.7 s, and nothing logged an error.

**Guess.** The recorder gives ffmpeg up when a write has waited for 3 s, and loses what it has yet to encode. Those 3 s, the programme's delay of 1 s and a segment of 1.6 s make 5.6 s. We do not know why ffmpeg took nothing. It has no test.
