# 4543. `--stream-hosts '192.168.*'` stopped the recorder

**Found by** a model that tested the fix of [bug 4012](4012-stream-hosts-did-not-hold.md), which had caused it. It was never released.

**Showed as** "matches no host" at the start, for a pattern that 614bbe3f takes.

**Cause.** The check put one number for each star, and 192.168.0 is no address.

**Fix.** The first star stands for as many numbers as an address lacks. That costs nothing.

**Test.** `recorder.TestAStreamGoesOnlyWhereTheOperatorAllows` has such a pattern, and failed before.
