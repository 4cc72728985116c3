# 460. The audit's excuse for worn-out keys failed when it was needed, and was too wide

**Found by** a model that reviewed the checkers, in the first run that reached the excuse.

**Showed as** 9 handshakes that the audit called broken, at the first moves after five plays of `lose-quorum`. [The limit](../../docs/limits.md) allows them.

**Cause.** Each restart counted until its nodes had caught up, so restarts in a row merged into one. And the 15 moves were counted from the first restart, though each gives 15 afresh.

**Fix.** Restarts are counted by when two nodes were down, and moves from the last.

**Test.** `TestKeysWearOutOnlyAtTheDocumentedLimits` fails for either mistake. In that run's record every handshake is now explained.

**Left.** The same record still breaks `seamless`, and has no excuse for that: a drain that finds keys worn out cost 3 to 5 frames of each stream.
To play it, give `bin/audit --people 24 --meetings 0 --no-lapses --seed 4` five plays of `lose-quorum`, and then drains.
That was a cost of the fix of [3](003-rollback-without-a-witness.md), and [700](700-a-drain-with-worn-keys.md) has since removed it.
