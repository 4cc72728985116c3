# 38. A drain was undone when its worker was out of touch

**Found by** a model that tested the operator's tools.

**Showed as** rooms on a worker that had been drained for maintenance, once it had been silent for 30 s. And a shard that was founded again gave rooms to a worker that `lantern workers` showed as cordoned.

**Cause.** The drain was a field of the leader's record of the worker, and went when that record was tidied away. Each shard keeps its own list, and a new one starts empty.

**Fix.** The ids of drained workers that are absent stay in the batch header's list, up to 256, unless the worker said that it was stopping.
A worker's heartbeat names the shards that are draining it, and a shard heeds the others.

**What failed.** The first design had the worker remember its drain and assert it. An undo then raced with a heartbeat that was already on its way, and the drain came back.
Now the worker only repeats what each shard has lately told it, and no shard believes a report about itself.

**Test.** `TestADrainOutlastsALongSilence`, `TestADrainIsForgottenOnceItsWorkerHasStopped`, `TestAShardHeedsADrainThatOnlyOthersRemember`.

**Cost.** Up to 2 KiB more in each batch's header, in a fleet that has lost 256 drained workers.
