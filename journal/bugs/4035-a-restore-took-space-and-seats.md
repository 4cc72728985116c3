# 4035. A restore passed the limit on saved rooms, and asked for seats

**Found by** a model that restored to a smaller store, and to a busy fleet.

**Showed as** a shard at 3.2 times its limit that took no meeting, an empty fleet that refused half of all new meetings during a restore, and a restore that failed on a full one.

**Cause.** Neither the store nor the owner looked at the limit in a restore. Its question to the store was that for a new meeting.

**Fix.** Both refuse a room that adds to full saved rooms, and the command names it. A restore asks for a log with no meeting. See [the restore by dates](../restore-by-dates.md).

**Tests.** `TestARestoreAddsNothingToSavedRoomsThatAreFull` in `store/lead`, and `TestARestoreAsksForNoSeatsAndNoSpaceThatIsGone` in `room`.

**Cost.** None.
