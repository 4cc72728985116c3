# 4072: a new era ended every session with no summary

**Found by** a model that lost two of a shard's three disks under a call, and followed the runbook.

**Showed as** a `room.ended` with the reason `store_reset` and no `stays`, though the third disk had the whole log and the worker ran on.

**Cause.** [3041](3041-a-new-era-billed-nobody.md) has an owner add its summaries when it hands a room back. But the store asked only for rooms of which it had lost something.
An owner that heard of the era too late for that, and told the app itself, sent no summaries either.

**Fix.** The store asks for every room that its new era interrupts, since only the owner has the bills. An owner's own notice of the end has them too.

**Wrong guess.** We meant to keep the tallies of those whom the era's claim puts out. An old disk has people who have been summed up since, and nothing in the log tells an old disk from a whole one, so that would bill them twice.

**If the worker is lost too,** its standby can tell. It has a reading of each session that was still going on, and the owner now sends it one more at each departure. So a standby that takes the room over sums up those of the log's members whose reading is current, and nobody else.
The finder's scene with the worker killed as well billed 474,809 of 475,857 bytes.

**Left.** Nothing is summed up if the standby is lost too, or another worker gets the room. Nor is somebody who had no media, or who is in no copy of the log. `TestSessionsAreBilledIfEveryDiskIsLostWithTheirOwner` is marked.
Somebody who left within 25 ms of her worker's crash, in a part of the log that is then lost, could be summed up twice.

**Tests.** `TestANewEraOnAWholeLogEndsTheSessionsWithTheirSummaries`, `TestANewEraBillsByTheStandbysReadingsIfTheOwnerIsLost` and `TestAnOwnerThatHearsTooLateOfANewEraStillBillsItsSessions` failed without the fix.

**Cost.** After a new era the roll call always takes its 2 s if any room was running. The summaries of a hand-back need version 7.
