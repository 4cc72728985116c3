# 2561. A leader stepped down just before its answers came

**Found by** one failure of `TestARoundTripThatLeapsMakesChangesSlowAndIsNoOutage` in CI. It did not recur in 172 runs.

**Cause.** When the round trip leaps to 400 ms, the followers' answers pause for 404 to 437 ms, as we measured in 28 runs. The leader excused them until the last tick before 250 ms,
and Raft then waits 200 ms at least. That can add up to only 430 ms, if the excuse and Raft's check both fall badly. We did not catch the failure itself again.

**Fix.** The excuse lasts three ticks longer. Whether a node reports a quorum is unchanged.

**Cost.** A leader that is cut off steps down 60 ms later. The others do not wait for that.
