# 1400. A room that had not seen her newer token revived a promotion

**Found by** a model that tested moves between rooms.

**Showed as** a viewer who became a moderator at a move. A breakout had once promoted her. She had since joined the class with a viewer's token, and the app had taken one more grant from her there.

**Cause.** A move merged the two rooms' changes first, and compared her token with the date of the latest. The class's change was newer than the token, so the breakout's older one held too.

**Fix.** The rule of [1404](1404-a-breakouts-copy-of-a-promotion.md) drops the breakout's promotion before the merge.

**Test.** `TestANewerTokenEndsWhatARoomGaveThatHasNotSeenIt` fails without it.

**Cost.** None.

**What failed.** We first had the room hold her token against all of its own changes. That [lifted mutes](1520-two-faults-in-the-fixes-of-moves.md).
