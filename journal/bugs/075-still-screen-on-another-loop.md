# 75. A still screen never reached a late viewer on another loop

**Found by** a model that tested the media path.

**Showed as** no slide in 20 s, once the audience had grown to 330.

**Cause.** A room's new partition was given only the keyframes that a slot could start from just then. An old one counts only once a slot in the publisher's own partition has waited for a second.

**Fix.** It is given a screen's keyframe whenever that is still cached.

**Test.** `TestALateViewerOnAnotherLoopSeesAStillScreen` failed before.

A model that tested this found that the Go client kept only 128 frames behind a missing one, and then dropped the keyframe. It now keeps 1,024 (`TestAllThatAWorkerCachesCanWaitForOneRepair`, which failed before).

**Cost.** Up to 1,024 packets of each screen layer are copied when a room spreads.

## A still canvas had no picture after a kill

**Found by** a model that tested calls in browsers. A canvas makes no frame while nobody draws on it, so Chromium had nothing to make the successor's keyframe of. Taking the track off its sender and putting it back did not help.

The SDK now keeps a canvas's last frame, and feeds it again twice a second. Doing so only after a crash left a viewer's new element blank, as the probe `calls/share chromium canvas` showed. "a canvas that stands still has a picture for a newcomer after a kill" fails without that. It costs one frame's memory, and two small frames a second.

**Left.** Firefox has no way to feed a frame from the page, and was not tried.
