# 1035. A player without `subscribe` got 201

**Found by** a model that tested WHIP and WHEP.

**Showed as** a player that connected and showed nothing, after the app had taken its grant.

**Cause.** Only the token's grants were checked, and not the changes to them that the room holds.

**Fix.** The room refuses an unsignalled join with a view unless the grants that it would get allow receiving.

**Test.** `TestAnOfferIsJudgedByTheGrantsThatHoldAndReplacesNobodyIfRefused` fails without it.

**Cost.** None.
