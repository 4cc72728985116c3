# 4073: a drain lost bytes, and now and then a whole tally

**Found by** two models that drained workers in turn under steady calls.

**Showed as** bills about 2% low after 39 drains. About one move in a thousand lost all that a tally covered, which can be two minutes.

**Causes.** A loop keeps some bytes back from the owner, and the export did not tell them. Later work had already cut that remainder to a thousandth.
And the old owner handed over only what it had not yet proposed. A tally that the drain's claim fenced was then in neither the log nor the handoff state.

**Fix.** The export tells the remainders. The handoff state has each session's totals, and the successor takes from those what its own log lacks. That covers packets, freezes and the time measured too, and somebody whose leave was fenced.

**Test.** `TestADrainThatFencesATallyLosesNothing` was 25% low without the fix. Its first form only slowed the store, and passed on the old code, since no tally met the claim. It now holds the owner's link up.
The remainder has no test of its own: it is smaller than what passes between a leave and its commit.

**Cost.** The handoff state grows by each person's device, paths and freezes. Under version 6 it has both forms.
