# 481. An end between a restore and its era let a lost stay in

**Found by** a model that tested the fixes of [303](303-crowd-makes-the-log-forget.md) and [400](400-removal-before-a-late-era.md) on real processes.

**Showed as** this, in three runs of three. After the disks' copy, Ada joins a meeting whose life is higher than the copy will give out, and loses signalling. Every server dies, and the disks are restored.
A newcomer and her phone join the name, and the app removes her and ends the meeting. Another ticket then starts the era. Her first client is told to join again, and with a fresh token it reopens the room or enters the next meeting.
She stays out with no restore, with the removal alone, with the end after the era, or with a life that is not above the end's epoch. 024a566 starts no era there, and keeps her out.

**Cause.** Her life is ordered against the epoch of the last end, but the epochs of two histories have no order: an end since the restore follows every lost stay.
The end also drops the records of those who left, through which the removal would have held against a fresh token.

The fix of 303 opened one of these cases: b017cd2 kept her out of the next meeting, by luck, where the copy had no meeting of that name. It also closed three in which b017cd2 let a removed person in, so it stays.

**Fix.** The finder's hint: treat an end since the comparison as 400 treats a removal. The state keeps the time of its last end, and the era's claim has that of the comparison (`room/life.go`).
If the end is the later and the room is still ended, it counts as an end in the new era. If another meeting has begun, none of that was lost, so it takes back only stays that the log has a record of.
Lives alone would not do there: the next meeting often has the very life of hers.

**Wrong guesses.** A model that read the first fix found two ways in which it ended calls. It counted a meeting that ended for being empty, which the copy's does by itself: now that counts only after a removal since the restore.
And it refused a guest whose epoch the log did not list, but that list has only the last 17.

**Tests.** 21 of the 22 cases of `TestAnEndBeforeALateEraHoldsForAStayThatWasLost` fail without the fix.
`TestTheMeetingAfterAnEndGoesOnThroughALateEra`, `TestAnEndInTheCopyEndsNoLaterMeetingThatWasLost` and `TestAMeetingThatEndsEmptyBeforeALateEraEndsNoLaterOneThatWasLost` hold the other side.
The random schedules start no late era, so they show only that nothing else changed.
On real processes she got back in before the fix, with and without a next meeting. Now she gets `GONE`, the next meeting goes on, and so does her call if nothing was ended.

**Cost.** Up to 22 bytes in a snapshot of version 3. If anybody is removed after the restore and the meeting then ends empty, all of the lost meeting get `GONE`, as they do after an era that starts at once.

**Open.** Both cases of `TestAnEndThatALateEraCannotDateHoldsForAStayThatWasLost`, and `TestAnEndBeforeALateEraHoldsForAGuestWhoWasLost`, are expected to fail.

- Under a second leader nobody knows the time of the comparison, as in 400. Another comparison hides the end too, so an era that the operator starts after it is no cure.
- The ended meeting's log can be deleted before the era, from about 30 s after the end. That is the usual course of a plain end. A removal keeps the log for a day, so none is passed this way.
  The leader's notes of deletions do not help: the end may have been in the copy, and then her meeting came after it and must go on.
- A log of version 2 does not date its end, and an end for being empty, with no removal, holds only against lower lives.
- A guest of the lost meeting can wait at the door of a next one that began before the era.
- A join carries no secret. One that skips the resume still passes if the next meeting has her life, and her identity has her id there too.
