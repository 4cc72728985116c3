# 26. A second token beat a removal, and an expired removal still barred

**Found by** the journal's own list of limits, and a model that tested the admin API.

**Showed as** a removed person in the next meeting, a denied guest back in the list, and a first joiner who was refused for a removal that had lapsed.

**Cause.** A removal lasted as long as the token in use, though she may hold a longer one. Guests' tokens did not count toward what the room knows of the app's clock. Removals lapsed at a meeting's start, which comes after its first join is decided.

**Fix.** In version 3 a removal bars older dated tokens for a day. Undated ones cannot show that they are new, so for them it ends with the token in use. Guests' tokens count. A join into an ended log is judged by what would be left at the start.
Counting the guest's token was not enough on paper: a token is already old when it is seen, so the clock is further ahead than it shows. The allowance is now doubled, by at most a second.

**Test.** `TestARemovalOutlastsTheTokenInUse` (stricter since [1043](1043-undated-tokens-outlived-a-removal.md)), `TestADenialAllowsForTheClockThatAGuestsTokenShowed`. `api/k9-second-token` and `api/removal-overstays` were wrong, and are right.
`TestARemovalAllowsForAnAppClockThatRunsAhead` now expects the margin.

**Cost.** An ended log with a removal stays for a day. An app whose clock is ahead waits up to a second longer before a new token lets somebody back. A skew that no token has shown is still unknown.
