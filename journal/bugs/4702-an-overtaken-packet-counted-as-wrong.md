# 4702. A packet that was overtaken counted as wrong media

**Found by** a model that overloaded one cell with 119,000 people. The run had 818 `wrong_media`, whose examples were one listener's audio, 12 to 14 s old.

**Cause.** Her direct path was jammed, and she had turned to a detour through her standby. Newer frames came by that, and the old ones once the jam let them through. The checker keeps a track's last 256 frames, which is 5 s of sound. It took a packet whose place a newer frame had for one that had come before.
The logs show the detour and the jam, and a test gives the same finding. The report kept only ten examples and no reason, so this is not proved for all 818.

**Fix.** Each place remembers whether anything came of the last eight frames that had it. An overtaken packet is `late_media` only if nothing of its frame had come, in any of the track's turns. That is still a violation. Each `wrong_media` now says which rule it broke.

**Tests.** Three plots of `TestPlantedBugs`, of which two show that a repeated packet is still wrong. Our first fix forgot a talker's earlier turns, and so let such a repeat pass as late.

**Cost.** A byte of what was padding, and a track's earlier records for 30 s.

**Also.** The time until a first frame counted people to whom nothing was due, and so showed 19 s for a crash whose gaps were short. `TestOnlySomebodyWhoWaitedForAFrameHasThatPhase` holds that.
