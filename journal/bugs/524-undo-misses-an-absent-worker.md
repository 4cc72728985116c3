# 524. `workers drain --undo` succeeded, and the worker came back drained

**Found by** a model that followed the operator's manual.

**Showed as** exit status 0 for an undo while the worker had been out of touch for 50 s, and then 503 from its `/readyz`. With no cordon the undo got 404.

**Cause.** Ours. The fix of 38 keeps an absent worker's drain by id. An undo goes by name, and finds ids in the status, which lacks such a worker.

**Fix.** The leader keeps the name beside the id, and an undo of a name's cordon ends those drains too.

**Test.** `TestAnUndoByNameReachesAWorkerThatIsAway` failed before.

**Cost.** At most 256 names in the leader's memory.

**Left.** The name is not stored, so a later leader lacks it. We designed a tag behind each id in the header's list, and dropped it unbuilt: both releases take an unknown number there for a worker, and would show a false one for each tag after a rollback.
`TestAnUndoByNameReachesAWorkerThatIsAwayUnderANewLeader` is expected to fail.
