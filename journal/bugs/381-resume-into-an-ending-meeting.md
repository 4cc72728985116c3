# 381. A resume reached the next meeting while that one's end was committing

**Found by** a model that added eras and repeated messages to the seeded simulation.

**Showed as** a client of an earlier meeting that was fed the next. A late copy of its join had brought its secret there, through an older gateway.

**Cause.** The owner compared meetings only for somebody who was still a member, so that a meeting's own people could hear of its end.

**Fix.** It now asks whether the meeting began after the resume's.

**Test.** `TestAResumeStaysOutOfAMeetingWhoseEndIsYetToCommit` failed before.

**Cost.** None.
