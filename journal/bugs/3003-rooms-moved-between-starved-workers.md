# 3003. Rooms moved between starved workers

**Found by** a run in which six workers, three gateways and the store shared one core, and 4,700 people had two cores of their own.

**Showed as** 351 planned moves of 420 rooms in 90 s. The clients of one worker after another suffered or lost it, so it was emptied as `impaired` or `unreachable`, and balance then filled it again.
For 14 of those moves the handoff state did not come in time, which cost gaps of up to 10 s.

**Cause.** Only verdicts asked whether the other workers were starved too.

**Fix.** No planned move but a drain goes from one starved worker to another, unless the first stands still for twice as long.

**Result.** The same run had 56 moves, and no handoff failed. That was one run, and before the exception for longer stalls was added.

**Test.** `TestNoRoomMovesFromOneStarvedWorkerToAnother` failed before.
