# 1275. A stale mark of a pause let replays in

**Found by** a model that tested the fix of [1061](1061-a-paused-stream-was-taken-for-a-replay.md), which had caused it.

**Showed as** some 250 frames played twice after a crash, from a recording of a camera whose packets had been lost for 2 s earlier on.

**Cause.** To save a log entry, an owner cleared the mark only if the stream's clock had stood still. We had argued that a running clock makes no packet that goes on from the logged timestamp.
A silence can also be a loss, though, and the lost packets do just that. The first of them dated the whole recording afresh.

**Fix.** Any media past the logged index clears the mark, at once.

**Cost.** One more log entry each time that a screen changes after a still second.

**Left.** The same recording works if the owner could not log the end of the loss, as it had no store from then until it died.

**Test.** `TestAStreamThatReturnedFromALongLossIsNotPlayedAgain` failed before.
