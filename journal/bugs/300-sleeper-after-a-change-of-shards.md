# 300. A change of shards let a sleeper into the next meeting

**Found by** a model that read the fix of [201](201-new-era-invites-everybody.md), and shown on real processes by one that recorded clients' requests.

**Showed as** `REJOIN` for a client whose meeting had ended before the change, for 10 minutes after it, and then a seat in the name's next meeting.

**Cause.** An old shard lifts its epochs as if an era had begun, and an owner took the era from its epoch. A new shard looks just like one that has lost every disk.

**Fix.** A log's first claim names the shard's true era. And a ticket's commit names its shard. If that is still there in the same era, it has lost nothing, and it had no rooms when the name left it. Such a ticket gets `GONE`.
That is said only in place of "lost": a gateway with a wrong list of shards must not end live calls.

**Wrong guess.** The first fix put the number of shards in the ticket. That ended calls when a lost store came back with another number.

**Tests.** `TestAChangeOfShardsLosesNoMeeting`, `TestAChangeOfShardsInAYoungEraLosesNoMeetingOfThatEra` and `TestAChangeOfShardsInvitesNobodyUnlessAShardWasLost` failed before. On real processes no sleeper of four came back, with a shard added or taken out.

**Limits.** An older gateway's ticket has no commit, and a client that was told `REJOIN` before the change shows no ticket. On a new shard those are as after a total loss, for 10 minutes from its founding.
A model that tested the fix showed that in 4 of 4 names that moved. `TestARejoinMakesNoRoomInAShardThatWasJustAdded` is marked as expected to fail.

**No fix** for the reverse, which a model that tested the store found. A shard is lost, the list changes in the same restart, and a room goes to a shard whose era is older than its meeting. Its people get `GONE`.
The servers see what they would if the meeting had ended and its shard had been taken out, where `GONE` is right. `TestAMeetingOfALostShardGoesOnInOneThatIsOlder` is marked as expected to fail.
