# 3041: a new era ended sessions with no summaries

**Found by** a model that emptied every disk of a shard under calls, and read the webhooks.

**Showed as** a `room.ended` with the reason `store_reset` and no `stays`. Everybody joined again under a new session, so the bytes and minutes of every running session in the shard were on no bill.

**Cause.** An era's claim puts everybody out as it is replayed. Its owner then logs the end, and by then there is nobody to sum up.

| Option | Verdict |
| --- | --- |
| Keep the members that the claim puts out, and sum those up | An old disk has people who have left since, and they would be billed twice. It also lacks what was not logged |
| **The owner that hands the room back adds everybody's summary to its state** | Chosen. It has the whole counts, and knows who is still there. A claim that begins no era drops them |

If the owner is lost too, its standby bills those whom it was still being sent readings of. Somebody with no bytes had none, and now has one a second (`TestANewEraBillsSomebodyWithoutMediaByTheStandbysReadings`).

**Left.** Nobody can bill a room whose owner, standby and disks are all lost. Nor is somebody billed whose join is in neither the disks nor the standby's copy, which takes a stay of under 6 s. `TestSessionsAreBilledIfEveryDiskIsLostWithTheirOwner` is marked. The bytes between a hand-back and the rejoin, up to about 2 s, are not counted.

**Test.** `TestANewEraEndsTheSessionsOfARoomThatWasHandedBackWithTheirSummaries` failed without the fix.
