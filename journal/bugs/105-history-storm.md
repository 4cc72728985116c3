# 105. A storm of requests for history stalled feeds, and lost messages

**Found by** a model that tested the room's log on real processes. Only its note was kept, so the steps below were found again from the code.

**Showed as** a feed that never went on. One worker had 81 rooms with 3 to 12 MB of history each, and died while Ada was away for 4 MB. She was back in seconds, and 90 s later had 500 of 2,680
acknowledged messages. By then the room's log had passed the 36 MiB at which the store dropped all its history.

**Cause.** There were four.

- A new owner repeats its request for a page after 500 ms, and the store answered every copy. With over 32 rooms a page takes longer than that, so each waited behind more copies than the last.
- An owner trims nothing until it has the whole history. At 36 MiB the store dropped all of it, and not only the oldest.
- Nobody was served until the oldest page had come, though most need only the newest.
- Each new owner gave the room a new burst of 12 MiB, so three drains could push out the history of a few seconds.

**Fix.** The store keeps one request for each room, and the newest takes its place. It trims down to 26 MiB. An owner uses each page as it comes if somebody is waiting.
An entry that leaves the budget over a second in use says when that is whole again, and a successor goes on from there. An older owner ignores the field.

**Tests.** One for each cause, and each fails without its fix: `TestARepeatedRequestForHistoryIsAnsweredOnce`, `TestOnlyTheOldestHistoryGivesWay`, `TestAReaderWaitsOnlyForTheHistoryThatSheLacks`
and `TestANewOwnerBringsNoNewBurst`. On real processes Ada has caught up after about 20 s, and has all 2,079 messages.

**Cost.** 10 bytes on the entries of a room that uses its burst. A room gets `LIMIT` after a handoff where it did not before.

**A wrong turn.** The first script filled the rooms through the admin API. That took so long that their history had been trimmed, and it showed only a stall of 30 s.

**What stays.** History comes at 16 MB a second for a whole shard, by turns among rooms. So Ada's wait grows with what she lacks, and with the number of rooms.
