# 1356. A second rejoin in a breakout is refused (open)

**Found by** a model that tried to break the fixes of moves and of LiveKit's clients.

**Showed as** "the identity has joined on another connection", after one rejoin with a token for the breakout and another with one for the class.

**Cause.** Since [1225](1225-a-pass-outranked-a-fresh-token.md) the first goes by the token alone, so her record no longer has the dates of her pass.

**Fix.** None yet.

**Test.** `TestAPassStillCountsAfterARejoinByToken`, which is marked as expected to fail.

**Cost.** None.

**What else was considered.** Taking any pass that names her present stay would let a viewer use a moderator's pass from last week. Undoing 1225 would bring back a worse bug.
