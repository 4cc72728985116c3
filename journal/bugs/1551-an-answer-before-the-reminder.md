# 1551. A restored shard answered before it was reminded

**Found by** a model that tried to break the last fix of [bug 1012](1012-shard-from-an-earlier-list.md).

**How it showed.** The first shard was restored from before an addition, and every server restarted with the old `--store`. In 3 of 22 runs it saved rooms that belonged to the added shard, and gave them up a moment later.

**Cause.** Its ports had dropped packets while it was down. The added shard's dial then waited up to a second for TCP to try again, and a gateway's could come first.

**Fix.** For 1.5 s after a comparison of logs, a shard answers only for the names that it has, unless a worker remembers a list from before. Gateways repeat such a question for 2 s.

**Test.** `lead.TestAShardThatRestartsWithItsWorkersAwaitsAnAddedOne` failed without the fix.

**Cost.** After the store and all workers have restarted together, the first new rooms wait for up to 1.5 s.

**Left.** This is a timer, so a reminder that takes longer still comes too late, and a second leader within that time does not wait. Bug 1012 has the rule that has since replaced both the timer and the reminder.
