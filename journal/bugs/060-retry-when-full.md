# 60. A full fleet never answered a repeated join, or let it in

**Found by** a model that recorded a cluster under faults, and one that tested limits.

**Showed as** 40 s of pongs and no answer for a new room. For a running room, setting `retry` got past `FULL`.

**Cause.** A repeated join may have committed, so neither the gateway nor the worker's door would refuse one. Nobody behind them did either.

**Fix.** When the store says that there is no room and no worker for one, no copy is in any log, and every join gets `FULL`. A full worker passes a retry to the owner, which takes it only from a participant or a guest. The client keeps its secret and tries again.

**Tests.** `TestAFullWorkerTakesOnlyTheRepeatedJoinsThatItHas` and `TestAFullFleetAnswersRepeatedJoinsToo` fail without it. The second replaces a test that expected the silence. The probes `record/silent-full` and `stress/retry-when-full` were wrong and are right.

**Cost.** A join that is in flight at a takeover is refused if the successor is full.

**Later.** An earlier copy, still on its way, could commit after its repeat had been refused: for `FULL`, a lock or a cap. The owner now logs the secret of a repeated join that it refuses, and a copy that would get in later gets `REJOIN`.
If there was no room, the store's leader remembers when it refused to make one, and that becomes the new log's horizon. `TestNoCopyOfARefusedJoinGetsInLater` and `TestNoCopyOfAJoinGetsIntoARoomThatWasRefusedSince` fail without it.
It costs one entry for each such secret, and one more round trip for a client that keeps trying.

**After a change of leader** nobody knew of those refusals. Each batch's header now has the time of the last one, for a minute, and a new leader takes it for a refusal of every name
(`TestANewRoomsOwnerHearsWhenAnEarlierLeaderRefusedIt` failed before). It lies in bits that older builds drop, and in a batch that the refusal waited for anyway. After such an election, joins from before the refusal cost one more round trip. A leader of 024a566 forgets it.
Taking the start of each term for a refusal had sent `REJOIN` to every join that had waited out an election.
