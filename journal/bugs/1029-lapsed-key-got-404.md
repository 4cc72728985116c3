# 1029. A key that had once got 400 later got a false 404

**Found by** a model that tested the doors of rooms.

**Showed as.** A key was used with a second body, and refused. After it had lapsed, a lock with that key was said to be for an earlier meeting.

**Cause.** The gateway forgot a try only if its answer had a position in the log, which that refusal lacks.

**Fix.** It forgets a try after any final answer, and tells tries apart by their bodies too.

**Test.** `TestAGatewayForgetsATryThatGotAnyFinalAnswer`.

**Cost.** None.
