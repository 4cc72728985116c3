# 4880. A bill depended on how many leaders followed an outage

**Found by** a model that tested bills on real processes, once in nine runs, and by one that read the fix of [4560](4560-a-dead-worker-was-billed-on.md).

**Showed as** bills 18 and 21% too high. A worker died while the store was frozen. The leader woke, committed once and lost its term, and the next one billed the freeze and refused the standby's readings as stale.
Tests of the leader then showed three more ways:

| The scene | The claim's time for the last owner |
| --- | --- |
| A term ends with only its fence | 8 s late, which was the whole outage |
| An owner that was listed as silent is heard again, and dies with the store within 250 ms, or during a roll call | A minute early, which was the outage before |
| The new leader had long been cut off from the owner | A minute early |

**Cause.** A node leaves its own stalls out of a worker's silence, and cannot tell a heartbeat that has waited in its socket from a fresh one. Each term made up for that with its own outage alone, and with a guess of one second for old heartbeats.
The header's list of silent owners was made only four times a second, and a fence moved the header's time without it.

**Fix.** A heartbeat carries the shard's clock. After an outage a leader believes a silence only if it follows a heartbeat that was sent since. Otherwise it goes by the later of that date and the header's list.
A fence lists every owner, and each round that places rooms makes the list afresh.

**Tests.** `TestNoLeaderBillsAFrozenStoresTime`, `TestAnOwnerThatIsHeardAgainIsNoLongerListedAsSilent` and `TestANodeThatWasCutOffFromAnOwnerGoesByTheLastLeader` in `store/lead` failed without the fix. We did not catch the first scene again on real processes.

**Cost.** A heartbeat is 10 bytes longer, and is copied once for each shard. A fence has 18 bytes for each owner. Claims use the date only from version 7 on, when every worker sends it.
