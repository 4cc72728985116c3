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

**Open.** A shard that is left out of the list hears nothing, and its return looks like any election while it is empty. We designed a lift after each of those. The review broke it: a paused owner, and a gateway with a guest,
take a claim of a later era for a lost store, so an ordinary election could end a meeting twice or carry a guest into the next. Released workers do the first, too.
The runbook says to wipe such a shard, and `TestEpochsRiseInAShardThatWasLeftOutForAWhile` is expected to fail.
