# 34. A cordon or drain that got 503 took effect

**Found by** a model that tested the store.

**Showed as** 503, which means that nothing was done, and a worker that was then emptied: on one shard of two, or on the only one when its quorum came back.

**Cause.** The change went to every shard that was up, whatever the others did. Any failure became 503, even one after the change had been sent, or in reading the answer back.

**Fix.** A drain, cordon or undo first reads every shard, which takes a commit on each. Only that can give 503. After the first change is sent every failure is 504 `pending`,
and so is a cordon that some shards take and another refuses. Asking for each shard's health would have saved the read, but that is up to 750 ms old.

**Test.** `TestADrainIsRefusedOnlyIfNoShardWasSentIt` fails each of the three calls before and after the change is sent. Before, it got 503 with two changes sent.
The probes `store/refused-cordon` and `store/refused-late` were wrong, and are right.

**Cost.** One more read for a cordon. While any shard is down, no worker can be cordoned on the others.
