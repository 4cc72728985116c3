# 263. A drain missed a worker that one shard had lost, and an undo missed one that all had

**Found by** a model that read what a drain does when it fails on one shard of several.

**Showed as** 404 `no live worker` for a worker that ran another shard's rooms. And an undo answered 200 or 404 for a worker that was out of touch, which then came back drained.

**Cause.** Both calls passed over any worker that some shard had failed.

**Fix.** A worker is live while any shard counts on it. An undo goes to failed ones too.

**Test.** `TestAWorkerThatOnlyOneShardHasLostCanBeDrained` and `TestTheDrainOfAWorkerThatIsOutOfTouchCanBeUndone` failed before.

**Cost.** None. A worker that the store has forgotten is not listed, so its drain can be undone only once it is back.
