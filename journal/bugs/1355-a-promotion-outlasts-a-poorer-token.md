# 1355. In a breakout, a promotion outlasts a poorer token for the class (open)

**Found by** a model that tried to break the fixes of moves and of LiveKit's clients.

**Showed as** a moderator by the API who timed out in a breakout, and came back as one with a viewer's token for the class.

**Cause.** The fix of [1225](1225-a-pass-outranked-a-fresh-token.md) narrows the first token's grants, and the room then applies its changes on top. It does not hide her either.

**Fix.** None was tried, for lack of time. The room would need the newer token's date and denials.

**Test.** `TestAPoorerTokenForAnotherRoomEndsAPromotion`, which is marked as expected to fail.

**Cost.** None.
