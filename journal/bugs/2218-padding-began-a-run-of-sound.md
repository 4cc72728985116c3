# 2218. Somebody was not heard after she unmuted

**Found by** a model that moved two muted people in an encrypted LiveKit call, in 2 of 5 runs. We saw it in 2 of 6.

**Wrong guess.** Neither the encryption nor the moves had any part. It could hit any Chromium that unmuted.

**Cause,** from a trace of each packet in the worker. Chromium probes its uplink with padding on the microphone's stream, just as it unmutes. If that came first, it began the layer's run, which had no clock yet, so its time of capture was in 1970.
Listeners' slots took their timestamps from that, which put them anywhere. Half of the time that was ahead of the room's clock, by two hours in the trace, and a slot drops sound that is ahead of its logged lead.

**Fix.** A run of audio begins only at a packet with a payload.

**Test.** `TestSoundThatFollowsPaddingIsHeard` heard none of 20 frames before, for two of its four timestamps.
