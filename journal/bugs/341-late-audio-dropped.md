# 341. Late audio was dropped behind a frame that had come twice

**Found by** a model that tested the media path, and saw 1 to 2% of frames missing under jitter.

**Showed as** 139 of 3,009 frames lost with no fault, when an uplink held 30% of its packets up by as much as 425 ms. 024a566 has the same line.

**Cause.** A layer keeps its last 32 frames, and refuses what is older than one that has left them. A frame that was recovered from redundancy, and then came itself, pushed its own copy out. Every earlier frame that was still on its way was then too late.

**Fix.** A frame does not push out its copy. That run now loses none of 3,009, and one with 20 drains and hold-ups of up to 225 ms none of 6,206, where it lost 96.

**Test.** `TestRedundantAudioThatIsOvertakenIsAllHeardOnce` had 957 frames of 1,000 before.

**Cost.** One comparison for each audio packet.

With mutes that run still loses frames, all of them overtaken by a mute or by the first frame after an unmute. A worker cannot tell those from frames that were said under the mute.
