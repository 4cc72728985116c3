# 201. After a new era every sleeper was invited back, and guests were carried in

**Found by** a model that recorded clients' requests.

**Showed as** a laptop that woke after an era and came back by itself, though it had been removed, its owner had joined on her phone, or its meeting had ended. And if the era had lost the room, a waiting guest was let straight in.

**Cause.** A gateway answered any ticket of an earlier era with `REJOIN`, for ever, and asked nobody. A guest was carried over, and then judged by a policy that had been lost.

**Fix.** If the room has come through, its owner answers, by the rules for a time-out. The log remembers whom the era put out, and which meetings continue which. The same check now follows a break.
A meeting that the store does not know is taken for lost, and goes on, only in the name's first meeting of the era, if that begins within 10 minutes. An era's number is its time.
A guest from an earlier era for whom the log has no place waits until she is admitted, or the policy is set.

A resume whose ticket could not be opened skipped the check for a break. It is now taken to date from before any break that her join and her keys do not follow.

**Tests.** `TestOnlyASessionThatNothingHasEndedIsContinued`, `TestOnlyTheFirstMeetingOfAYoungEraContinuesOneThatWasLost`, `TestAGuestWaitsOnInARoomThatHasLostItsPolicy` and `TestAResumeWithoutATicketCrossesNoBreak` fail without it.

The first draft sent people away if the log had gone back to the end of the meeting before theirs (`TestAMeetingGoesOnThoughTheLogHasGoneBackToTheEndOfTheLast`).

**Cost.** After an era each client's `REJOIN` waits for its room's owner. A call whose room is lost, and which cannot join again for 10 minutes, ends.

**Limits.** While a worker of an older room version runs, gateways answer as before, since it would take a lost log for another meeting.

**A model that tested the fix** found five holes.

| Hole | Cure | Test that failed before |
| --- | --- | --- |
| The fix threw out people who were in their call, if the disks had gone back to an earlier meeting, or to a removal that had been overtaken. Ids begin again in each log | Stays are ordered by meeting, and then by id | `TestWhatTheLogHasOfAnEarlierSessionKeepsNobodyOut` |
| A guest's laptop replaced her phone | Her age is looked at before she is told to join again, and her next join is ordered too | `TestAGuestsSleepingLaptopReplacesNoPhoneInANewEra` |
| A guest got in once she had been off the list | Whoever has waited in a meeting with no policy waits again | `TestAGuestWaitsOnInARoomThatHasLostItsPolicy` |
| A meeting ended in the new era, its log went, and the next was taken for its heir | A log that has come through an era, or had a rejoin in a young one, stays for 10 minutes | `TestOnlyASessionThatNothingHasEndedIsContinued` |
| A log of version 2 took any earlier meeting for its own | It too remembers which it continues | `TestAnOlderLogInvitesNobodyFromAnEarlierMeetingInANewEra` |

**A meeting that had ended before the era** was taken for lost too, which we first thought could not be told. A new room's epochs start above those of every deleted one.
So in any list of rooms, a meeting that is missing has ended if its epoch is no higher than some deletion's, and is too new for the list otherwise. Two parties have such a list:

- The store's copy. The batch header keeps the highest deleted epoch from before the era, in bits that older builds drop. A new log's first claim and the directory carry it.
- A gateway that lives through the era (`directory/past.go`). That covers the loss of every disk.

`TestAMeetingWhoseLogWentBeforeAnEraIsNotTakenUpAgain` and `TestANewEraInvitesNobodyWhoseMeetingIsKnownToHaveEnded` failed before. A batch grows by up to 10 bytes.
A model that reviewed this saw that a restored store can run with no witness, and delete rooms until it has passed a lost meeting's epoch. So the number is taken when the nodes have compared logs,
and not when a witness starts the era (`TestAnEraThatAWitnessStartsLateTakesNoLostRoomForDeleted`).

**No fix** if the copy lacks the log's deletion, and the client's gateway did not see it either. All that is left is then as it would be had the meeting run until the era, when its people must be let back.
The client needs a fresh token in that case, which its app can deny. `TestAMeetingWhoseEndWasLostIsNotTakenUpAgain` is marked as expected to fail.
