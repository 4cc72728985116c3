# 481. An end between a restore and its era lets a lost stay in. Open

**Found by** a model that tested the fixes of [303](303-crowd-makes-the-log-forget.md) and [400](400-removal-before-a-late-era.md) on real processes.

**Showed as** this, in three runs of three. After the disks' copy, Ada joins a meeting whose life is higher than the copy will give out, and loses signalling. Every server dies, and the disks are restored.
A newcomer and her phone join the name, and the app removes her and ends the meeting. Another ticket then starts the era. Her first client is told to join again, and with a fresh token it reopens the room or enters the next meeting.
She stays out with no restore, with the removal alone, with the end after the era, or with a life that is not above the end's epoch. 024a566 starts no era there, and keeps her out.

**Cause.** Her life is ordered against the epoch of the last end, but the epochs of two histories have no order: an end since the restore follows every lost stay.
The end also drops the records of those who left, through which the removal would have held against a fresh token.

The fix of 303 opened one of these cases: b017cd2 kept her out of the next meeting, by luck, where the copy had no meeting of that name. It also closed three in which b017cd2 let a removed person in, so it stays.

**No fix was tried,** for lack of time. The finder's hint is to treat an end since the comparison as 400 treats a removal. That needs the end's time, or a leader that notes ends beside deletions.

**Test.** The four cases of `TestAnEndBeforeALateEraHoldsForAStayThatWasLost` are expected to fail.
