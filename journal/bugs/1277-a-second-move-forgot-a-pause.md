# 1277. A second move forgot a pause

**Found by** a model that tested the fix of [1061](1061-a-paused-stream-was-taken-for-a-replay.md).

**Showed as** 46 s of a WHIP encoder's speech lost, when a store outage, a crash and then a drain all fell in one pause.

**Cause.** A successor that came just after an outage could not vouch for the mark of the pause, and took it out of the log. That was safe, but it left the next owner with nothing to date the stream by. Our test had excused just that case.

**Fix.** The mark stays, and the log gets the doubt beside it: how much of the stream may have been forwarded unlogged. Every later owner refuses that much and no more.

**Cost.** One field. The manual's bound on the loss also lacked our margins of about 3 s, and now has them.

**Test.** `TestWhatWasSaidBetweenTwoPausesInAnOutageIsNotPlayedAgain` now bounds the loss after a second crash and a drain too, and failed before.
