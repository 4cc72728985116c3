# 1355. In a breakout, a promotion outlasted a poorer token for the class

**Found by** a model that tried to break the fixes of moves and of LiveKit's clients.

**Showed as** a moderator by the API who timed out in a breakout, and came back as one with a hidden viewer's token for the class.

**Cause.** Since [1225](1225-a-pass-outranked-a-fresh-token.md) the gateway narrowed her first token's grants, and the room then applied its changes on top. Nothing hid her either.

**Fix.** The gateway passes the newer token's grants and date on, and the room decides. If that token takes something from the one that she had, and is newer than the last change, it limits the changed grants too. The result follows her back to the class.

**Test.** `TestAPoorerTokenForAnotherRoomEndsAPromotion` was marked as failing. `TestAHiddenTokenForAnotherRoomHidesHer` and `TestAPoorerTokenThatWasShownBeforeEndsNoLaterPromotion` are new.

**Cost.** What such a token has taken comes back only by a change of grants, or a token for the room that she is in.

**What else was considered.** Logging the token's denials as a change of grants. Her usual token could then not have lifted them, even in the class.
