# 247. An audio frame was forwarded twice across a short mute

**Found by** a model that tested the media path, with an uplink that held packets up by as much as 425 ms.

**Showed as** 4 of 2,044 frames heard a second time, under a new index and timestamp.

**Cause.** A frame that is recovered from redundancy leaves its index free in the replay window. A mute ends the layer's run, so after the unmute the delayed original began a new one.

**Fix.** A run of audio does not begin with a packet that was overtaken.

**Test.** `TestAFrameThatWasRecoveredIsNotForwardedAgainAfterAMute` failed before.

**Cost.** One comparison at the start of a run.
