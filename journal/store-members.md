# Voters that follow `--peers`, and receipts that can be used

This goes on from [store-rejoin.md](store-rejoin.md). The bugs are [5](bugs/005-dead-votes.md) and [6](bugs/006-clean-restart.md).

## Who votes

`--peers` is a flag on each node, and Raft's list of members is in the log. Nothing took a name out of the second.

| Option | Why not |
| --- | --- |
| Refuse a changed list, and have all nodes restart together | An outage for a planned step, and the runbook had promised none |
| A command to remove a node | A step that can be forgotten, with a store that looks well until a node is lost |
| The leader removes whatever its own list lacks | One mistyped flag could shrink the store |
| Remove only a node that does not answer | Silence may be a cut. And the removal is safest while the old node still votes |
| **The leader removes a name once all who stay have the same list, and vote** | Chosen |

A new name is added first, so a rename passes through four voters. Each removal commits among the larger set, and three of four includes two of the three that stay.

The stamp's holders decide whether a comparison of logs finds most disks lost. Both simple sources are wrong. The flag says three while a write may be on one of the three and the two that
are leaving. Raft's voters lack a name for a moment in every restart. So the holders are the voters, and earlier holders that are still in the flag.
Our first draft took the voters and the whole flag. On paper that began an era in a rename, since the new, empty node counted as a lost disk.

## When a receipt is used

A node cannot tell from its peers' answers whether they are a quorum: that depends on their disks and on the link between them. So it tries for a new ID for one second, and then redeems its receipt.
Always redeeming it would be simpler. But such a node votes, and is ready, before it has caught up, and a rollout would go on to the next one.
We have since made that change all the same, and made readiness wait: see the end of [bug 6](bugs/006-clean-restart.md).

The keeper must then live long enough. We first had the returning node announce its claim, which raced with the redemption. The rule that needs no message is that a node
stops only if a comparison can follow: losing a receipt then costs nothing. In turn a node that gives up leaves no receipt, or it would be back after a second, for ever.

## The review

A model that did not write the design found no loss of data in it, and two faults.

- The stamp was to be rewritten by the loop that watches peers. A hung disk would have blocked that loop, and the write could have raced with a copy and named a log that was then swept away.
  It is now a change of one field, under a lock, by the goroutine that tends the disk.
- With four holders, one empty disk would have begun an era. The comparison now asks whether the lost disks could have been a quorum.

The Spin model was not changed for these rules. It already lets a receipt be redeemed, and a node stop, at any moment. It has three names only, so the removal of a name rests on Raft and on the tests.
