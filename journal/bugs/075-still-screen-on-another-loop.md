# 75. A still screen never reached a late viewer on another loop

**Found by** a model that tested the media path.

**Showed as** no slide in 20 s, once the audience had grown to 330.

**Cause.** A room's new partition was given only the keyframes that a slot could start from just then. An old one counts only once a slot in the publisher's own partition has waited for a second.

**Fix.** It is given a screen's keyframe whenever that is still cached.

**Test.** `TestALateViewerOnAnotherLoopSeesAStillScreen` failed before.

**Cost.** Up to 1,024 packets of each screen layer are copied when a room spreads.
