# 603. The list of shards lived in flags

**Found by** reading the rules for an empty shard, and then on real processes: a person was removed from a room of the second shard, the fleet restarted with only the first, and her old token got in.

| Showed as | Test now |
| --- | --- |
| A list that left out a shard with logs was accepted, and its removals and keys were lost | `TestAListThatLeavesOutAShardWithLogsIsRefused`, `TestAShardWithALogTakesNoListThatWouldMoveIt` |
| Processes that had missed a change outvoted the others in an empty shard, and split a room | `TestProcessesThatMissedAChangeOfShardsLearnItAndSplitNoRoom`, `TestAShardAnswersOnlyForTheNamesThatItsListGivesIt` |
| A shard that had just been added looked like one that had lost its disks, so a sleeper entered the next meeting | `TestARejoinMakesNoRoomInAShardThatWasJustAdded` |
| A shard was lost and left out in one restart, and its calls ended | `TestALostShardStaysInTheListAndItsMeetingsGoOnOnceItIsFoundedAgain` |
| After a change, a shard that was founded again took the earlier list from a stale process, and made other shards' rooms again | `TestAShardThatIsFoundedAgainTakesNoListFromStaleSettings`, `TestAGatewaysListMovesOnlyAShardThatIsSealed` |
| Processes with different lists that raced at a new cluster's first start left its shards with different lists | `TestProcessesWithWrongListsThatReachANewClusterFirstGiveItNoList` |

**Cause.** Nothing recorded which shards exist, so the store guessed from its links.

**Fix.** [The list of shards](../shard-list.md) has the design, the options and the cost. The third symptom went with the rule that only a log which has a stay lets it continue.
The last two outlived the first fix, and went with [the place of a shard](../shard-place.md).
