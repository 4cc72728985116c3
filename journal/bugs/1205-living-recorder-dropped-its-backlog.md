# 1205. A living recorder dropped what it held

**Found by** a model that tested recording.

**Showed as.** A recording waited in memory for a full disk. After its stop the gateways paused for 4.5 s, and it failed for good as empty, though the disk came back.

**Cause.** The pause gave the recording a new holder. That found no stored part and reported a final result, on which the first holder let go of its backlog.

**Fix.** Any holder but the first finishes only once the storage takes writes, and no part has grown for 3 s, which is three of a writer's retries. We chose that over a mark in the room's log, since a holder that is out of touch can report nothing.

**Test.** `TestALaterHolderWaitsForWhatAFullDiskHasHeldUp`.

**Cost.** A recording that has changed hands is finished 3 s later. A backlog is still cut short if one round of it takes longer than that to store, or if only its own recorder cannot reach the storage.
