# 201. After a new era every sleeper was invited back, and guests were carried in

**Found by** a model that recorded clients' requests.

**Showed as** a laptop that woke after an era and came back by itself, though it had been removed, its owner had joined on her phone, or its meeting had ended. And if the era had lost the room, a waiting guest was let straight in.

**Cause.** A gateway answered any ticket of an earlier era with `REJOIN`, for ever, and asked nobody. A guest was carried over, and then judged by a policy that had been lost.

**Fix.** If the room has come through, its owner answers, by the rules for a time-out. The log remembers whom the era put out, and which meetings continue which. The same check now follows a break.
A meeting that the store does not know is taken for lost, and goes on, only in the name's first meeting of the era, if that begins within 10 minutes. An era's number is its time.
A guest from an earlier era for whom the log has no place waits until she is admitted, or the policy is set.

A resume whose ticket could not be opened skipped the check for a break. It is now taken to date from before any break that her join and her keys do not follow.

**Tests.** `TestOnlyAStayThatNothingHasEndedIsContinued`, `TestOnlyTheFirstMeetingOfAYoungEraContinuesOneThatWasLost`, `TestAGuestWaitsOnInARoomThatHasLostItsPolicy` and `TestAResumeWithoutATicketCrossesNoBreak` fail without it.

The first draft sent people away if the log had gone back to the end of the meeting before theirs (`TestAMeetingGoesOnThoughTheLogHasGoneBackToTheEndOfTheLast`).

**Cost.** After an era each client's `REJOIN` waits for its room's owner. A call whose room is lost, and which cannot join again for 10 minutes, ends.

**Limits.** While a worker of an older room version runs, gateways answer as before, since it would take a lost log for another meeting. In those 10 minutes nothing tells a meeting that was lost from one whose log had been deleted. `TestAMeetingWhoseLogWentBeforeAnEraIsNotTakenUpAgain` is marked as expected to fail.

**A model that tested the fix** found five holes.

| Hole | Cure | Test that failed before |
| --- | --- | --- |
| The fix threw out people who were in their call, if the disks had gone back to an earlier meeting, or to a removal that had been overtaken. Ids begin again in each log | Stays are ordered by meeting, and then by id | `TestWhatTheLogHasOfAnEarlierStayKeepsNobodyOut` |
| A guest's laptop replaced her phone | Her age is looked at before she is told to join again, and her next join is ordered too | `TestAGuestsSleepingLaptopReplacesNoPhoneInANewEra` |
| A guest got in once she had been off the list | Whoever has waited in a meeting with no policy waits again | `TestAGuestWaitsOnInARoomThatHasLostItsPolicy` |
| A meeting ended in the new era, its log went, and the next was taken for its heir | A log that has come through an era, or had a rejoin in a young one, stays for 10 minutes | `TestOnlyAStayThatNothingHasEndedIsContinued` |
| A log of version 2 took any earlier meeting for its own | It too remembers which it continues | `TestAnOlderLogInvitesNobodyFromAnEarlierMeetingInANewEra` |
