# 60. A full fleet never answered a repeated join, or let it in

**Found by** a model that recorded a cluster under faults, and one that tested limits.

**Showed as** 40 s of pongs and no answer for a new room. For a running room, setting `retry` got past `FULL`.

**Cause.** A repeated join may have committed, so neither the gateway nor the worker's door would refuse one. Nobody behind them did either.

**Fix.** When the store says that there is no room and no worker for one, no copy is in any log, and every join gets `FULL`. A full worker passes a retry to the owner, which takes it only from a participant or a guest. The client keeps its secret and tries again.

**Tests.** `TestAFullWorkerTakesOnlyTheRepeatedJoinsThatItHas` and `TestAFullFleetAnswersRepeatedJoinsToo` fail without it. The second replaces a test that expected the silence. The probes `record/silent-full` and `stress/retry-when-full` were wrong and are right.

**Cost.** A join that is in flight at a takeover is refused if the successor is full.

`FULL` for a retry is no promise that an earlier copy, still on its way, cannot commit once there is room. Both clients keep the secret, so their next try finds that stay.
