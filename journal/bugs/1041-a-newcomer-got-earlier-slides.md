# 1041. A newcomer was sent earlier slides

**Found by** a model that tested the promises about media.

**Showed as** a guest who was handed all eight slides that the presenter had paged through while she was in the waiting room.

**Cause.** A still screen may answer no request for a keyframe, so a slot started from the last one, however old, and caught up through every frame since. Nothing asked when the viewer had been let in.

**Fix.** A member knows since when it may receive: from its keys, or from its grant, and a drain hands that over. A slot takes a screen's keyframe only if no later frame was captured before then.
So a screen that has shown only one picture still starts at once, and anybody else waits for the publisher's next keyframe. The rule covers fresh keyframes too, since a slide can be turned in under 400 ms.
A waiting viewer makes the worker look at the track only every 8 s, so a new subscription to a screen now wakes it.

**Cost.** A publisher that ignores requests leaves a newcomer with no picture until its next keyframe. So it does for somebody who has made a new transport since the slide was turned.

**Left.** A camera's tile may still start up to 400 ms in the past. Holding cameras to the rule would cost a keyframe for every join.

**Tests.** `TestNobodyIsSentASlideThatLeftTheScreenBeforeSheCouldReceiveIt` and `TestAViewerWhoWaitsForAStillScreenDelaysNoOther` failed before.
Four older tests had a viewer join after the frames that they expected her to get. She now joins first, and subscribes as late as before.
