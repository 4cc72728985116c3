# 1682, 1684. A later pass dropped a mute

**Found by** a model that tried to break the fix of [bug 1606](1606-a-breakouts-stale-copy.md), before that had landed.

**Showed as** somebody who shed a mute by coming in through a lobby again. It had been made in the lobby's last meeting, or made in the class and repeated in a breakout.

**Cause.** That fix had each pass replace all that earlier ones had brought, even where the room held the only copy. A repeat also made the room's own decision count as brought.

**Fix.** A pass drops only promotions. A decision stays the room's own when another room only repeats it.

**What failed.** We first dropped denials and attributes if a move had taken them on from the room. She could then shed a demotion by moving on, and coming in through the lobby (1684).

**Test.** `TestComingThroughALobbyAgainShedsNoMute`.

**Cost.** A part of bug 1606 stays open.

**Left.** See [1684](1684-what-two-more-fixes-of-moves-left.md).
