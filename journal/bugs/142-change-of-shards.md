# 142. Webhooks' ids went back after a change of shards

**Found by** a model that tested several shards. Only the name of its find was kept, so it was found again by reading.

**Showed as** lower epochs for a name that had moved to an older shard. An event's id begins with its epoch, so an app that skips old ids would skip the name's next meetings.

**Cause.** Epochs rise within a shard, and each shard counts from the time of its own founding.

**Fix.** A shard that adopts another layout lifts its epochs to those of an era that began just then. A later era starts above that. A new shard needs nothing, if it is founded after the others' last era began.

**Test.** `TestEpochsPassThoseOfOtherShardsOnceTheLayoutHasChanged` fails without it. It was not run on real processes.

**Cost.** The `era` of webhooks rises at the change.

**Ended meetings.** Their logs keep a store from changing its layout for up to a day, while no room is listed. That is right, since their removals would be lost. The refusal and the runbook now say so.

**Later,** a model that read the fix undid a change of shards on real processes, and ids went back again. A shard saw a layout only when it made a room under it.
It now adopts one from any worker while it is empty, and lifts its epochs when it is first used as one of several (`TestEpochsRiseAfterALayoutInWhichTheShardMadeNoRoom`, `TestEpochsRiseInAShardThatWaitedToBeAdded`).

**A shard that was left out** hears nothing of that. But it has then had no worker, and all that come back have started since. An empty shard of several now lifts its epochs when it sees that
(`TestEpochsRiseInAShardThatWasLeftOutForAWhile`, `TestEpochsGoOnThroughAnElectionAndARollout`, and the finder's script). So the `era` of its webhooks also rises if all workers are stopped and started while it is empty.

We first designed a lift after each election. The review broke it: a paused owner, and a gateway with a guest, take a claim of a later era for a lost store.
Each of the three lifts was taken out in turn, and its test failed. With a lift at every look, so did the one for an election.
The rule does not help a shard that was taken out while it had logs, which the runbook forbids.

**A shard that is left out with logs. Open.** No fix was built. The shards that stay could remember that another had logs, but they cannot tell one that was left out from one that is lost for good.
Refusing the list would then keep the whole cluster down after such a loss, unless the operator got a new command. `TestAListThatLeavesOutAShardWithLogsIsRefused` is expected to fail.
