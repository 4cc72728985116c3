# 36. An `Idempotency-Key` lapsed too early or too late, or left no record

**Found by** a model that tested the admin API, a model that followed up the journal's leads, and the journal's own list of limits.

**Showed as** a repeat that acted on the next meeting, or answered 200 and made no room.

**Cause.** A key lasted as long as the log, which was kept for 10 minutes past the call, or for as long as a removal needed it. A first try that met an outage was recorded nowhere. For an old owner the gateway looked the person up before it asked about a repeat.

**Fix.** In version 3 a meeting's end gives its keys their time, 10 minutes on. The log stays until then, and ignores them afterwards. A gateway remembers which meeting it knew when a keyed call was left undecided, and binds the repeats to it.
An old owner is asked even if the person has gone, under an id that does not depend on hers.

**Test.** `TestAKeyLapsesTenMinutesAfterItsMeetingsEnd`, `TestTheRepeatOfACallThatReachedNoOwnerIsForItsMeeting`, `TestAWorkerOfTheFirstVersionIsAskedAboutARepeatThoughThePersonHasGone`.
`api/key-forgotten`, `leads/stale-key` and `api/k8-repeat-ends-next` were wrong, and are right.

**Cost.** Up to 131,072 pairs of numbers in a gateway, for at most an hour.

**What has no fix.** If the first try reached no log and the repeat goes to another gateway, no process has seen both, and in an outage none could have told another. Only `?life=` binds that one.
