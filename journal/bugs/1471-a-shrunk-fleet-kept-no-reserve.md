# 1471. A fleet that had shrunk kept no reserve

**Found by** a model that read the rules for autoscaling.

**Showed as** 15,000 people on five workers, a minute after five others had been removed. Four can seat 12,000.

**Cause.** A drained worker was waited for as long as a crashed one, which is five minutes.

**Fix.** It is waited for one minute from the start of its drain. Nothing tells a scale-in from an upgrade sooner. With no wait at all, three workers at their target load would refuse every join during each step of an upgrade.

**Test.** `TestAFleetThatHasJustShrunkKeepsAReserve`, and `TestAnUpgradeHasTheReserveForAsLongAsARestartTakes` for the other side.

**Cost.** If a drain and restart take over a minute, the rest of the fleet refuses newcomers by its own size until the worker is back. For that first minute there is still no further reserve, as in any upgrade.
