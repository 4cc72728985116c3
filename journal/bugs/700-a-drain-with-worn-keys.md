# 700. A drain lost frames after the store's fourth restart

**Found by** `make audit SEED=3917741027`, as the first row of [692](692-open-finds-of-the-audit.md).

**Showed as** gaps of 200 to 270 ms and 3 to 10 lost frames of each stream, in every drain late in the run. The successor ran 8 ms after its claim, and its clients resumed 200 ms later, all together.

**Cause.** The drain's weight had nothing to do with it, and nor had the 3 s since the store's restart. The store's logs showed that this restart was the run's fourth comparison of logs.
Keys have ranges of SSRCs for only [three of those](../store-histories.md), and every claim took a new range. So the drain's claim dropped the keys of everybody who had been there from the start, and they made new handshakes.
That was a known limit ([460](460-worn-keys-in-the-audit.md)). Nobody recognised it, because the audit excused the handshakes and reported only their gaps.

**Fix.** A drain needs no range of its own. The old owner stops for good, so it hands over the rest of its range with the rest of its blocks. The successor uses that if its claim brought none.
One owner at a time holds the range, in whichever history, so no index can be used twice. Worn keys are now dropped only by a crash, which may take 2 s.

| Other options | Why not |
| --- | --- |
| Smaller ranges, for more levels | It moves the limit and changes stored data |
| New keys ahead of the drain | A client has one transport at a time, so the gap only comes sooner, and with no drain to explain it |
| Let no drain take a range | It is simpler, but the count of claims ranks nominations, and c2244db would replay the log differently |

**Tests.** `TestADrainAfterRestartsOfMostStoreNodesNeedsNoHandshake` was expected to fail, and now passes. It also plays 18 drains after one restart, and makes the slots roll in the range that was handed on. It has a mutant.
`TestKeysThatOnlyDrainsHaveKeptNeverGetARangeAgain` guards the other side. The audit no longer excuses a handshake at a drain. Spin's model has three histories, so it does not reach this rule.

**Left.** Nominations have 20 bits for the count of claims, so worn keys end after 255 more drains. Rooms of versions before 4 keep the old rule, since c2244db must replay them alike.
