# 1225. A pass outranked a fresh token

**Found by** a model that tested moves between rooms.

**Showed as** a moderator who timed out in a breakout, and came back as one though her new token allowed only listening.

**Cause.** A client that has been moved shows its pass at every later join, and the gateway read nothing but the identity from its token.

**Fix.** If she joins again with a newer token for that room, the token alone counts. One for another room, such as the class, can only take grants away.

**Test.** `TestANewerTokenCountsWhenSomebodyWhoWasMovedJoinsAgain` fails without it.

**Cost.** None.

**What else was considered.** Taking any newer token's grants would make somebody who moderates a room of her own a moderator of the breakout.
