# 141. A full fleet took joins and meetings

**Found by** a model that tested several shards, of whose finds only the names were kept, and by reading.

**Showed as** no `FULL` at all while the first shard was down. And a name's next meeting began in a fleet that refused new rooms, if the last one's log was still there.

**Cause.** Workers heeded only the first shard's word that they are full. A meeting that starts in an old log never asks the placer.

**Fix.** Workers heed the first shard that is available. Each shard tells them whether it would make a room, and if not they start no meeting. For an admin call that refusal is logged, so all its copies share it.

**Tests.** `TestTheFirstShardThatIsUpSaysWhenAWorkerIsFull`, `TestWorkersHearThatTheShardMakesNoRooms` and `TestNoMeetingStartsInAnEndedLogWhileTheFleetMakesNoRooms` fail without it. It was not run on real processes.

**Cost.** None measured. The next meeting is judged as the smallest room would be, whatever its `expected_size`.

**Not changed.** The help of `--capacity` called it the most participants to take. It has always been the seats by which rooms are placed, as `docs/placement.md` says, and joins are refused by load. The help now says so.
