# 3121. A gateway turned a logged 404 into a 409

**Found by** a soak that repeats keyed calls at other gateways under faults. A call to lift a removal got 404, since there was none. Seven seconds later its repeat got 409, though the manual promises the same answer.

**Cause.** Every gateway had restarted in an outage, so the first try [could not be dated](2200-a-first-try-was-dated-by-a-gateways-clock.md). For such a repeat the gateway replaced every 404 by a 409,
since the room might wrongly say that the call's meeting is over. It did so with any 404, and after the room had logged it. The gateway that remembered the try's true time had passed the same 404 on. Nothing was changed by either answer.

**Fix.** The room gives that 409 itself, in the one case that depends on the date, and logs it like any refusal. Gateways no longer alter an answer. A worker of the last release still says 404 there, as it always did.

**Tests.** `room.TestOnlyTheRefusalThatDependsOnItsDateTellsARepeatThatItIsUndated`, and `gateway.TestATryThatNoClockCouldDateReachesNoLaterMeeting`, which now expects the room's answer unchanged.

**The soak's other two alarms were its judge's.** It took the admission of a moderator to a full room, and a removal between a saved room's meetings, for broken promises. Both are meant, and the manual now states the second too.
