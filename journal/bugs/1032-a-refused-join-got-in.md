# 1032. A join that was refused for good got in by a late copy

**Found by** a model that tested who gets into a room. The case of a retired key was a known issue.

**Showed as** a page that had been told `GONE` for waiting on too many others, and was in the roster once a paused gateway woke.

**Cause.** The waiting room hung up without logging the refusal, there and after a denial. A gateway that cannot verify a repeat's token also refuses by itself.

**Fix.** The waiting room hands such joins back to the reception, which logs the refusal first. A connection that is only an older copy of a join that still waits is told to resume.
The gateway's answer now has `undecided`. The Go client's error wraps `ErrUndecided`, and the SDK's has a field of that name.

That made the answer true, and still left the ghost. So a repeat that cannot be verified now goes to the owner by its secret alone, as a resume does. If the earlier try has got in, or is on its way into the log, she has that stay.
Otherwise the owner refuses her without an entry, and remembers the secret. When the earlier try comes, its good token lets the owner log the refusal.

**Tests.** `TestAGuestWhoIsTurnedAwayDoesNotGetInByALateCopy`, `TestAJoinThatMayCommitIsNotRefusedForItsRetiredKey` and `TestARepeatThatCannotBeVerifiedFindsItsSessionOrShutsItsCopiesOut` each fail without their fix.

**Cost.** A denied guest hears of it one commit later. A repeat with a bad token waits for the owner, and so for the end of an outage in which that is not known.

**What else was considered.** Logging the unverified refusal would let anybody write to any room's log. Answering `RESUME` would leave a client with a bad token trying for ever.

**The last case.** A list in memory went with its owner, so the earlier try still got in after a takeover, or if it made the room.
We had refused to log anything for a stranger. But the harm of that is only in its rate: each 512 refusals move the horizon. So the owner now logs the ordinary refusal for 256 such repeats at once, and then one a second, which keeps the horizon over four minutes back.
For a room with no log the store notes the refusal, as for any other join. A gateway passes on 100 such repeats a second, which bounds what a stranger can make the cluster write or remember. The list in memory is gone.
`TestAnUnverifiedRepeatsRefusalOutlastsItsOwner` lost its mark, and `TestStrangersRepeatsAddLittleToALogAndTurnNobodyAway` replaces the check that such a repeat writes nothing.

**Left.** The answer stays `undecided`, since beyond those rates nothing is logged. A stranger who knows an ended room's name can keep its log, with a request every 30 s.
