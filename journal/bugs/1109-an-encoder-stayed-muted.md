# 1109. A muted encoder came back muted

**Found by** a model that tested who gets into a room.

**Showed as** a silent stream after an encoder had been muted, had timed out and had connected again.

**Cause.** After a time-out the room mutes again what others had muted, for the client to open. An encoder has no way to.

**Fix.** That rule leaves unsignalled participants out. To silence one for good, take its grant.

**Test.** `TestAMutedEncoderThatTimedOutComesBackUnmuted` fails without it.

**Cost.** None.
