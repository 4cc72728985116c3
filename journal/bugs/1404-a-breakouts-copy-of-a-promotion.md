# 1404. A breakout's copy of a promotion outlasted her removal

**Found by** a model that tested moves between rooms.

**Showed as** a former moderator who had been demoted, removed and let back with a plain token. Her next move to a breakout that she had once visited made her a moderator again.

**Cause.** Each room keeps a copy of her changes, and at a move the later one wins. A removal, or a meeting's end, forgets the class's copy, so the breakout's had no rival.

**Fix.** What a room gave her before her present token was signed holds at a move only if her pass has a word on that grant too. What it took always holds.

**Test.** `TestAMoveRevivesNoPromotionThatARemovalHadEnded` fails without it.

**Cost.** Somebody who reloads out of a breakout, and is moved there again, has lost a promotion that it gave her.

**What else was considered.** Having the removal leave a dated mark, which would not cover a meeting's end. Noting which room made each change would be exact, but needs one more field in every record and pass.
