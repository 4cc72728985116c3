# 703. Joins were refused as a partition healed, and the simulator misdated outside faults

**Found by** a tenth of the fleet on separate machines, with a zone cut off for 15 s and two power losses ([fleet.md](../fleet.md#a-tenth-three-times)).

## Two joins were refused with a quorum

**Cause.** When the network healed, the zone's gateways found the store a few hundred milliseconds before its workers learned that they had lost their rooms. A gateway passed a join to such a worker, and vouched for the store.
A worker holds such a request, but only for 6 s from when it lost the store, and the partition had used those up.

**Fix.** The 6 s count from the first request that a gateway vouches for. So the join waits, and is repeated to the room's real owner.

**Test.** `TestAWorkerThatIsTheLastToFindTheStoreRefusesNothing`.

## The simulator's two mistakes

| It reported | Cause | Now |
| --- | --- | --- |
| Gaps of up to 10 s for 11,000 people, after the partition had healed | It took a host to be back when its line to that host answered. TCP had backed off, so that was 12 s late, and rooms that had moved there meanwhile counted as stranded | It dials one of the host's servers afresh every 110 ms |
| 1,741 changes acknowledged without a quorum, of which those shown were sent within 2 ms of the outage's start, and 16 not refused in time | It took a host to be surely gone 20 ms after the last ping that was answered. The conductor's machine was stalling, so the next ping may not have left by then | A host is surely gone once the first unanswered ping must have reached it |

The second cause is inferred: the next run had neither violation, and in both runs every acknowledged change was in the logs. Neither mistake has a test, since each needs a real partition.
A model that wrote neither change read both, and found the checker as strict as before.
