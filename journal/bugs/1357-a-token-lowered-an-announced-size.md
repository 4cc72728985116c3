# 1357. After an upgrade, a token lowered a meeting's announced size

**Found by** a model that tested our fix of 1037 across an upgrade.

**Showed as.** A meeting that had announced 3,000 people under version 4 lost its seats when somebody joined with a token that said 10.

**Cause.** Only the store had the 3,000. The owner took 10 for a rise, and the store replaced the size with it.

**Fix.** An `Append` says when its size is from a token, and the store then only raises its own. Marking the size as unknown in the room would have needed no new field, but no token could then have raised it.

**Test.** `TestATokenOnlyRaisesASizeThatWasAnnouncedBeforeTheUpgrade`.

**Cost.** One field between servers.
