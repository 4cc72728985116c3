# 661. A picture stands still when it moves on from a late publisher

**Found by** the benchmark of standard clients. Chromium's WHEP picture once stopped for 2.4 s around a drain that lost nothing, and once for 1.3 s around a pause.

**Showed as** frames that Chromium had received whole, and did not decode. It sent no NACK and no keyframe request. We first took the drain for the cause, but
it also happens with no fault, a few seconds after the start: in none of 10 starts on idle cores, and in several of 28 with two clusters on the same three cores.

**Cause.** On busy cores GStreamer starts with a backlog, and its frames are dated 0.6 to 1.6 s before they arrive. A slot's timestamps follow the time of capture, which keeps lips in step.
When the viewer's picture moved on to a punctual talker, they therefore leapt ahead: by about 0.5 and 1.3 s in the two cases that we traced in the worker.
Chromium seems to take the new frames for early ones, and waits. Any client's slot leaps so, but a WHEP player changes publisher at every turn of a conversation.

**Fixed** later, as [bug 1139](1139-a-slot-stays-behind.md).
