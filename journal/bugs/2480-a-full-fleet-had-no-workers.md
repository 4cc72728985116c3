# 2480: the test of a full fleet had no workers

**Found by** one run of the gateway's tests under the race detector, beside other packages on four cores.

**Cause.** `TestAFullFleetAnswersRepeatedJoinsToo` made its fleet full by having no worker. A gateway that has noticed that says `UNAVAILABLE` instead of `FULL`, which is right.
The test ran in virtual time, and passed whenever its joins came before the gateway's first survey. With a second's wait before a join it always failed.

**Fix.** The fake store now refuses new rooms while it has a worker, and the test waits for the survey between its two joins. `TestAJoinOfANewRoomIsToldThatNoWorkerRuns` already had the other case.
