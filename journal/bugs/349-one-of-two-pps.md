# 349. The Go client sent an H.264 keyframe with only one of its two PPSs

**Found by** a model that read the client. A late viewer could not have decoded the frames that name the other. No real encoder was seen to do this.

**Fix.** A keyframe that brings fewer parameter sets than are known is given them all.

**Test.** The case "one of two PPSs" of `TestEveryKeyframeIsSentWithAllItsParameterSets` failed before.
