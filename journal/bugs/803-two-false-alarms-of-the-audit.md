# 803. Two false alarms of the audit

Both were open finds of [705](705-the-audits-runs-and-open-finds.md), and neither record had been kept. In both the product does what the manual says.

## A listener had no sound for 3.1 s

It was in `cut-half-the-fleet-for-long`, whose rooms move after 3 s. One listener and one talker, with no video, suggested a newcomer in a small room whose subscriptions had not committed.
We had 60 people join at the instant of such a cut, four times, and got 29 such gaps, of which those shown were of 3.05 to 3.45 s.

Her keys must commit before her first packet, and her owner has just lost the store. When many workers do so together, [their changes wait for 3 s](../../docs/promises.md#p6-media-comes-back-quickly), so that a blip moves no room.
The audit allowed that for her requests, but charged her first media to the 2 s of a recovery.

| Option | Why not |
| --- | --- |
| Send under keys that have not committed | A finished handshake would no longer survive a crash |
| Move a room sooner if somebody waits in it | Nearly every room has a change waiting, so the guard would be gone |

The audit now awaits her media from 3 s after the cut, as it does from the end of an outage. That holds only if her own owner was cut off with two others, within 300 ms of her join or before it, and her handshake did wait so long.
It then found none of the 29 in the same record. `TestANewcomerWaitsOnlyWhileHerKeysCannotCommit` has each condition.

The eighth cut of that run, in under a minute, also made changes wait for all of its 5 s. Every worker that was left was on probation, and calls that flow are not moved to those. The manual allows that too, and the audit does not.

## 24 handshakes after restarts of the store

Keys have 15 moves after each comparison of logs. The audit counted those from the last time that two store nodes were down. That was wrong in two ways:

- Two nodes that were down together need not compare logs, and then no new count begins.
- Since [700](700-a-drain-with-worn-keys.md) a drain keeps keys that have had their 15 moves. No later comparison renews those, so the next crash drops them.

The audit now counts from a leap in the room's epoch, which only a comparison makes. So nodes that compared nothing no longer excuse a handshake after 15 moves either. `TestKeysWearOutOnlyAtTheDocumentedLimits` has six more stories.
That the 24 were of these kinds is an inference: their SSRCs showed keys that had lasted through two comparisons, and no other rule drops keys under an owner that has vouched.
