# 731. A worker that was being dialled was said to have lost the store

**Found by** `TestAGatewayLinksOnlyToTheWorkersThatItUsesOrWitnesses`, in two of its first three runs.

**Showed as** a `Waiting` with "the room's worker cannot reach the store", during a healthy join.

**Cause.** A link was either lost or good, and a good one that named no shard meant a worker without the store. A link whose first dial is under way is neither.
That was rare while every gateway dialled every worker at its start. With [links on demand](../witnesses.md) any join or move can meet it.

**Fix.** A link has a third state, and a worker lacks a shard only if it has said so.
