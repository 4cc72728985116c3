# 1470. A late repeat made a deleted room again

**Found by** the model that wrote the [timeline](../what-a-call-is-for.md), as a gap in that design.

**Showed as.** A `POST /rooms` got 504. The app deleted the room, or its temporary meeting ended, and the repeat then saved the room.

**Cause.** The timeline of an unsaved room went with its log, after about 30 s. A deletion between meetings was missed even while the log was there, since the rule asked for a start or an end as well.

**Fix.** Such a log now stays for 10 minutes after its last setting, deletion or end. A repeat that is older than that, and finds no history that reaches back to its first try, gets 409.
The two times meet: whatever happened after the first try is remembered until the repeat is too old.

| Other option | Why not |
| --- | --- |
| A tombstone among the saved rooms | It changes the store's format, and writes a page for every temporary meeting |
| A table of deletions in the leader's memory | A new leader knows none, and a 504 usually means a new leader |

Neither was built.

**Test.** `TestALateRepeatSavesNoRoomThatWasDeletedOrTemporary`. The model in `TestRandomSchedulesOfSavedRooms` has lost its excuse for this case.

**Cost.** An unsaved meeting in which somebody set a policy or metadata keeps an idle log for 10 minutes, as one with a keyed call did already. After an outage of over 10 minutes, the repeat of a call that makes a new room gets 409 and must be made again.
Before the upgrade is finished there is no timeline, and the bug remains.
