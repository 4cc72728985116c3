# 25. A demotion was forgotten after 1,024 departures, or shed by two reloads

**Found by** the journal's own list of limits, and a model that tested the admin API.

**Showed as** a demoted moderator who had her powers back with her old token.

**Cause.** Decisions lived in the list of the last 1,024 to leave. And a newer token with other grants dropped the change for good, so that the older token then met none.

**Fix.** In version 3, whoever falls off that list is kept whole if anything was decided about her, and otherwise as 8 bytes, which are enough for a lock and a removal. Where the space runs out, the next decision is refused.
A newer token ends a change, but what the change took away still holds against older tokens. A second way to shed one turned up on the way: a visit with an older token of other grants made the app's usual token look new.
"Other grants" are now judged against the token that was held at the decision.

**Test.** `TestDecisionsOutlastAnyNumberOfDepartures`, `TestAnOldTokenDoesNotUndoAChangeOfGrants`, `TestDecisionsAreRefusedOnceTheyCouldNotBeKept`. `api/k4-forgotten` and `api/demotion-shed` were wrong, and are right.

**Cost.** A meeting with 100,000 departures has 800 KB more in each snapshot, and scans that much at a join and a departure.

**Wrong guess.** The report proposed applying the whole change to older tokens. That would give a promotion back to somebody from whom a newer token had taken it, so only denials are kept.
