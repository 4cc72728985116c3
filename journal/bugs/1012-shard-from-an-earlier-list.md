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

**Cost.** Such a shard serves nothing until it is emptied and founded again, as the runbook says.

## When no server has the present list

If every worker and gateway also restarted with the old `--store`, the cluster ran on as one shard for good, and the added shard's rooms got unlocked twins. We had written that nothing could tell the restored shard. But the added shard has the list, with the first one's addresses.

**Fix.** While its leader has no worker or gateway, an added shard offers its list to the first one, from which the servers then learn it. A model that reviewed this noted that another shard may have been added since the restore. So the offer counts only if it keeps every shard that the first one has.

**Tests.** `e2e.TestAnAddedShardRemindsARestoredOneOfItself` failed without the fix. `lead.TestAnAddedShardsListCountsOnlyIfItAddsToTheShardsOwn` has the reviewer's case.

**Cost.** An added shard's nodes should reach the first shard's `--listen`. They dial it only while they have no server.

That left a hole: a room could still be made twice until the offer arrived, as when the added shard was down too.

## The settings must know first

Every disk and process that is then in reach is just as it was before the addition, when the shard had to serve. So no rule of the store's can help, and the only other thing that lasts is the servers' settings.
A file in which servers keep the list would have spared the restart, but pods keep no files, and a stale one would refuse a cluster that was founded again.

**Fix.** An added shard stays pending until every linked worker and gateway has it in its own `--store` and hears it. The first shard then gives it its names, with no command.
A server whose settings are ahead of a restored shard already used none until it heard the added one. A copy from while the shard was pending had the same hole, so a gateway that starts with a pending shard in its settings first waits to hear that.
The reminder and its wait of 1.5 s are gone.

**Test.** `e2e.TestAShardThatGoesBackWithItsServersMakesNoRoom` plays both copies on real processes, and each rule has a mutant. It replaces a marked test whose servers kept the old settings, which is now a state in which the added shard has no names.

**Cost.** Adding a shard takes a rolling restart. A cordon that is made meanwhile is sent to the pending shard once, with no answer awaited.

**Left.** Servers that were away throughout, or are put back on the old settings, are not protected.

## A copy from between the undoing of an addition and its repeat

The present settings then pass for an earlier list of the restored shard, so a gateway dropped the added shard and had its rooms made again.
We had argued that this looks just like the taking out of a dead shard, after which the manual promises that servers start. It differs in one way: a restored shard has begun a new generation.

**Fix.** A list says in which generation of the first shard it was made. A starting gateway whose settings name a shard that the list lacks takes the list at once only while that generation lasts. Otherwise it first waits to hear that shard, and says so.

| Option | Why not |
| --- | --- |
| Never use a version of the list twice | Versions already rise through an undoing. What repeats is the list of stores |
| Ban adding a store again | Settings on Kubernetes name no ids, and a new store has the old one's addresses |
| Always wait for the silent shard | Old settings would stop every gateway that restarts after a shard was taken out |

Settings with no ids had two more faults when a shard was added for the second time. A gateway did not wait for a pending shard in a copy from during the repeat. And a server that got the list before the shard's first answer never counted as ready for it.

**Tests.** `e2e.TestAShardThatGoesBackWithItsServersMakesNoRoom` has both new copies, and made a room twice in each without the fix. It replaces a marked test that asked only whether the settings pass for an earlier list, which they still do. `TestAGatewayThatNamesADeadShardAfterAPowerCutSaysSo` shows the cost.

**Cost.** Once most of the first shard's nodes have restarted together, a gateway does not start with a dead shard that was taken out in its `--store`. A list that the last release made has no generation, and is taken as before.
