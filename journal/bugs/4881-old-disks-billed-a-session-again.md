# 4881. Old disks billed a session a second time

**Found by** a model that read the fix of [4562](4562-an-end-drops-the-standbys-copy.md), and by one that tested bills on real processes.

**Showed as** a second summary of one session, with all its bytes, under a new webhook id. She had left, and the store's disks had then gone back. Either her room's owner was lost with them, or her meeting had ended and its log had gone.

**Cause.** An owner sums up every member of its log. Only a new era allowed for a log that has people who have left since.

**Fix.** Once a roll call has found a loss, the claims of rooms from before it say so, and so does the claim of a standby's copy. If such a claim breaks the log, every member is *doubted*.
A doubted session ends with no summary, unless her client, her media or a standby's reading shows that it went on. The owner then logs a tally, which lifts the doubt for its successors.

To have apps key summaries by the time of the join would have left every existing app wrong.

**Tests.** `TestAMeetingThatOldDisksBringBackBillsNobodyAgain` and `TestAfterALossOnlyThoseWhoWereStillThereAreBilled` in `seeded` failed without the fix. `TestAPowerCutThatLosesNothingBillsEverybody` holds its limit.

The finder's scene still failed after that. It kills the owner as the webhook arrives, and the reading that ends a session waited for the next heartbeat. It now leaves at once (`TestSomebodyWhoLeftInHerOwnersLastMomentIsNotBilledAgain`).

A model that tested the fix then found that a successor sent readings of doubted members, which its own standby took for signs of them. It now sends none (`TestASuccessorsReadingsShowNoDoubtedSessionToGoOn`).

**Cost.** Each departure sends a datagram of its own. Somebody who was still there, never returns, and whose room lost its standby too, is not billed, as in a new era. It needs version 7.

**Left.** A restore that no server outlives looks like a power cut, and nobody is doubted. Nor is anybody if the leader that called the roll falls before it has claimed the room. The runbook's new era covers both.
If owner and standby are both lost, somebody who had timed out in the lost part and then resumes is billed again. To believe no client would leave everybody else who returns unbilled. `TestSomebodyWhoTimedOutInALostLogAndComesBackIsNotBilledAgain` is marked.
