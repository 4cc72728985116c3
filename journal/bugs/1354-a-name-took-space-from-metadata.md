# 1354. A named LiveKit client with full metadata could not come back

**Found by** a model that tried to break the fixes of moves and of LiveKit's clients.

**Showed as** a refused rejoin, for metadata within 12 bytes of the limit.

**Cause.** The empty key of [1208](1208-a-newer-token-could-not-rename.md) counts at a join, and not during a call.

**Fix.** It is left out where it does not fit.

**Test.** `TestANameTakesNoSpaceFromTheMetadata` fails without it.

**Cost.** Such a token cannot rename her.
