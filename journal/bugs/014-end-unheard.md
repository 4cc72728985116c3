# 14. A crash at a meeting's end cut its feeds short

**Found by** a model that recorded a cluster under faults.

**Showed as** `GONE` with no goodbye message and no `ended`, for 10 of 160 people who never lost a connection.

**Cause.** The successor deleted the ended log at its first tick. Nor could it have finished a feed, as the end had dropped all that said whose it was.

**Fix.** The `ended` entry lists every stay, as a `left` entry lists one. [The log stays](../late-joins.md) until its owner has run for 30 s with nobody in it. So somebody who was away at the end gets the rest of her feed too.

**Test.** `TestASuccessorFinishesTheFeedsOfAnEndedMeeting` fails without it. The probe `record/end-unheard` was wrong and is right.

**Cost.** About 55 bytes for each participant in that one entry. Ended logs move in drains and takeovers during those 30 s.

**A wrong guess.** The first plan kept the log until a time in its state. An outage after the crash would have used that up before anybody could resume.
