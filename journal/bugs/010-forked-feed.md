# 10. A feed ran from one meeting into the next

**Found by** a model that recorded a cluster under faults. The simulator had reported such forks before, and they were put down to its checker.

**Showed as** a client that went on in the next meeting of its room's name, with the old roster. Her private message reached a stranger. Five seconds of loss on her own network were enough.

**Cause.** A late copy of her join entered the next meeting, with her secret and by chance her id. Her resume named no meeting, so that one took it.

**Fix.** Both halves, as in [the design](../late-joins.md). The copy is refused (bug 11). A resume names its meeting, by the client's word or else by its ticket, and an owner neither binds it to another nor sends
it the end of a stay in another. `Attached` names the meeting too, and both clients end if it has changed.

**Tests.** `TestAResumeStaysInItsMeeting` lets the copy in, as an older gateway would. `TestAResumeNamesItsMeeting`, `TestASessionEndsIfItsMeetingHasChanged` and its twin in the SDK. All fail without the fix.
The probe `record/fork` was wrong and is right, with a frozen gateway and with a fault at the client alone.

**Cost.** A few bytes in each resume and `Attached`.

**A near miss.** Refusing the resume was not enough: the rest of a leaver's feed is found by her secret, and would have been the ghost's. So a logged stay names its meeting.
