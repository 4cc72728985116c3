# 1220. The return from a breakout undid its decisions

**Found by** a model that tested moves between rooms.

**Showed as** a pupil who had been demoted in a breakout, and was a moderator again in the class. The app's clock was 20 s ahead.

**Cause.** Two rooms' decisions were ordered by their cutoffs. The class had seen a fresh token, and so dated its own 21 s ahead. The breakout had seen only a pass.

**Fix.** A decision is always dated after the one that it replaces.

**Test.** `TestABreakoutsDecisionsHoldThoughTheAppsClockIsAhead` fails without it.

**Cost.** None. Two decisions about one grant of which neither knew the other are still ordered by the clocks.
