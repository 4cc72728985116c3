# 300. A change of shards let a sleeper into the next meeting

**Found by** a model that read the fix of [201](201-new-era-invites-everybody.md), as a lead. It was reproduced in virtual time, and not on real processes.

**Showed as** `REJOIN` for a client whose meeting had ended before the change, for 10 minutes after it, and then a seat in the name's next meeting.

**Cause.** An old shard lifts its epochs as if an era had begun, and an owner took the era from its epoch. A new shard looks just like one that has lost every disk.

**Fix.** A log's first claim names the shard's true era. A ticket names the number of shards, which changes only while there are no rooms, so one with another number gets `GONE`.
That is said only in place of "lost": a gateway with a wrong list of shards must not end live calls.

**Tests.** `TestAChangeOfShardsLosesNoMeeting` and `TestAChangeOfShardsInvitesNobody` failed before.

**Cost.** A few bytes in each ticket. One from an older gateway has no number, and a client that was told `REJOIN` before the change shows none. On a new shard those are as after a total loss.
