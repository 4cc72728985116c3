# 1110. Overlapping `DELETE`s got 422

**Found by** a model that tested WHIP and WHEP.

**Showed as** 422 for one of two overlapping requests. The same report had "Failed to dispose resource" from ffmpeg at every clean stop.

**Cause.** The second request came between the decision of the leave and its commit, when the owner no longer knew her for an unsignalled client.

**Fix.** Such a resume waits for the commit, and is then told that she has gone.

**Test.** `TestAnEncoderWhoseLeaveIsOnItsWayIsGone` fails without it.

**Cost.** None.

**What else was considered.** ffmpeg's message remains. Its trace says "Chunked encoding data size: 0", so we first guessed that our empty answer was sent in chunks. A test for `Content-Length: 0` passed with no change, which refuted that. The trace has no line for any header of that answer, so ffmpeg 9.0.2 seems to read the status line as a chunk's size. It prints the same against MediaMTX 1.17.1, which has also ended the session by then, so the fault is ffmpeg's. The manual explains the message.
