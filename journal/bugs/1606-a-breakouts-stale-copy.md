# 1606. A breakout's stale copy made a pupil a moderator again

**Found by** a model that tested moves between rooms.

**Showed as** somebody who ended the next lesson, though the class had demoted her in the last. She had only been moved to a breakout and back. A lifted mute and a deleted attribute returned in the same way.

**Cause.** The breakout took its copy of the class's decisions for its own, and the class had forgotten its later word. The fix of [1404](1404-a-breakouts-copy-of-a-promotion.md) covered only promotions, and needed a newer token.

**Fix.** A room marks the grants that came with a pass, and the next pass replaces the promotions among them.

**Test.** `TestABreakoutRevivesNoPromotionOfAnEarlierLesson` fails without it.

**Cost.** A few bytes for each such grant.

**What that missed.** The mute and the attribute still returned, and two tries at dropping those too [let people shed a mute](1682-a-pass-dropped-a-mute.md).
The room now notes whether she left it by a move. If so, her pass replaces all that she had brought. Otherwise the room has the only copy, and keeps it. `TestABreakoutRevivesNoMuteOrRoleOfAnEarlierLesson` failed before.
