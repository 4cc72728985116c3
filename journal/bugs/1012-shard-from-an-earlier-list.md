# 1012. A shard that was restored to an earlier list of shards was used

**Found by** a model that tested the operator's tools.

**How it showed.** The first shard was restored from before a second had joined. Servers that restarted with the earlier `--store` took it for the whole cluster, and made unlocked twins of the second shard's rooms.

**Cause.** A shard that could not take the present list, because it held rooms, went on serving under its old one.
Adding shards under calls had since closed the case as it was found: a shard takes any later list of its series. Two ways were left.
After a shard was taken out, the series differs. Only a worker's heartbeats then stopped the restored shard, and workers send none to a shard with another list.
And the previous release named no series, so any two of its lists passed for one series, though they give most names to other shards.

**Fix.** Servers offer their list at each of the shard's heartbeats. A shard that is offered a later one answers for no name until it has taken that, or 5 s after the last offer.
Two lists are of one series only if they also began with the same shards.

**Test.** Both cases of `lead.TestAShardThatCannotTakeALaterListAnswersForNoName` failed without the fix.

**Cost.** Such a shard serves nothing until it is emptied and founded again, as the runbook says. If no running server has the present list, nothing can tell the shard, and that remains a known issue.
