# 608 to 612. Final answers that were never committed

**Found by** a model that played partitions against real processes, and compared each answer with what happened afterwards.

| Bug | Showed as | Cause | Test, which failed before |
| --- | --- | --- | --- |
| 608 | A `DELETE` got 404, and its late copy ended the next meeting, 9 times of 9 | The 404 was not logged, and a log that had moved started the next meeting under the epoch that the copy named | `TestACallFromBetweenMeetingsStaysOutOfTheNext` |
| 608 | The same by a keyed repeat at another gateway, with no fault | Only the first gateway knew of the 404 | `TestARepeatGetsItsFirstAnswerAtAnotherGateway`, `TestAKeysNotFoundHoldsAtAnotherGateway` |
| 609 | A keyed removal got 404 for a running meeting, 6 times of 6 | A gateway without the store chose the call's meeting from its stale directory | `TestTheRepeatOfAnUndecidedCallSaysWhenItWasFirstTried` |
| 610 | A replaced owner refused a join by a lock that had been lifted, 12 times of 12 | The refusal waited for the entries in flight, and there were none | `TestAReplacedOwnerGivesNoFinalAnswer` |
| 611 | A join was refused for its expired token, and committed 4 s later | That refusal was not logged, so the first copy still got in | `TestNoCopyOfAJoinGetsInAfterItsRefusal`, `TestTheStoreHearsThatAJoinIsRefusedForWantOfARoom` |
| 612 | A readmit got 404 as the next meeting started, in 54 of 200 races | It was held to a meeting, though a removal outlasts meetings | `TestAReadmitLiftsARemovalFromBeforeItInAnyMeeting` |
| 612 | A repeated `POST /rooms` described a later meeting | The gateway read whatever was running. The log now keeps the life with the key | `TestARepeatGetsItsFirstAnswerAtAnotherGateway` |

**Fix.** [Final answers](../final-answers.md) has the design, the options and the cost.

**Two more of 611's kind** turned up while we wrote its test. A repeat that was refused because its identity had joined elsewhere was not logged either, so its first copy got in once that other stay had ended.
And a gateway refused an expired repeat by itself when the room had no log, while another copy could still make the room.

**A wrong first thought** for the readmit was to free it from meetings altogether. A late copy could then lift a removal that was made after the call. It now lifts only one from before its first try.

**Not a bug.** The same key with another `name` makes a second room. A key belongs to one room, since rooms are in different shards, and the manual now says so.
