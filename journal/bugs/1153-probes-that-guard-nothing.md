# 1153. Sixteen probes no longer guarded their bugs

**Found by** a model that ran [the probes](../probes.md) of bugs 1 to 99. They expect a rule that has changed, or servers that are now refused.

Many tests that those bugs' own entries name have since been deleted. These are today's. They were matched by their names and those entries, and no fix was undone to see them fail.

| Probes | Bug | What guards it |
| --- | --- | --- |
| `store/short-rollback`, `store/late-rollback`, `operator/restored_unnoticed` | [2](002-unnoticed-rollback.md) | The late era that they expect gave way to [generations](../generations.md). `TestRandomSchedulesOfRestores`, `TestARoomIsClaimedAgainOnlyIfItsOwnerIsAheadOfItsLog` and `TestAClientWithATicketForAClaimThatTheLogLacksJoinsAgain` |
| `operator/k2` | [3](003-rollback-without-a-witness.md) | `TestKeysDoNotOutliveBothTheStoreAndTheirOwner` and `TestAClientThatKnowsMoreThanTheLogJoinsAgain` |
| The five `leads/upgrade-*` | [22](022-old-worker-loses-a-removal.md), [23](023-old-meeting-forgets-at-its-end.md), [24](024-old-worker-ignores-locks.md) | They need a worker of version 1, which the store refuses: `TestOlderServersAreRefusedByNameAsEarlyAsTheyCanBeToldApart`. Today's upgrade has `TestRunbookUpgradeFromTheLastRelease` and `TestAnOldRoomRisesWhenItIsLoadedAndItsRemovalsGetTheirDay`, and old logs have `TestKeysThatOnlyTheGrantsRecordAreLocked` |
| `operator/k7_rollback`, `rollback_blocks_a_name`, `new_era_in_upgrade` | [32](032-too-new-for-every-worker.md) | No room rises while a rollback is allowed: `TestARoomKeepsThePreviousVersionUntilTheUpgradeIsFinished`, `TestRunbookRollBackBeforeTheUpgradeIsFinished` and `TestAShardThatIsFoundedAgainDuringAnUpgradeKeepsTheVersion` |
| `api/slow-hooks` | [40](040-slow-or-moved-endpoint.md) | `TestASlowEndpointHasItsWholeTimeForEachOfManyRooms` |
| `sdk/publish-alone` | [51](051-firefox-swaps-mids.md) | "Firefox sends a camera that is published again on a connection that was rebuilt" |
| `media/screen-clock` | [77](077-numbers-go-back.md) | `TestAScreensOldFramesDoNotRunAheadOfTheClock` |
| `operator/helm_three_to_five` | [90](090-helm-five-nodes.md) | `TestTheHelmChart` and `TestMoveANodeAndGrowToFive` |

Later fixes have outdated more of them.

| Probes | Why |
| --- | --- |
| `api/removal-overstays` | It wants a token without `iat` let in once the removed one has expired, which we take to be what the fix of [bug 1043](1043-undated-tokens-outlived-a-removal.md) forbids |
| `media/still-screen` | It is right on 9f26f971 and e52f985b, and wrong from 06db8db0. Its presenter ignores keyframe requests, and it wants a newcomer sent nine earlier pictures, which the fix of [bug 1041](1041-a-newcomer-got-earlier-slides.md) forbids |
| All 19 of `client` | They build the example recorder, which is gone. With that of 9f26f971 they are right |

`stress/k24` was wrong in one run of two. It allows ten deaths, and the room was quarantined at the tenth on each of four commits, 9f26f971 among them.

**Left.** The chart's refusal to grow in one step needs an API server, and has no test.
A lone shard that is founded again after a power cut in an upgrade closes the rollback, which is akin to bug 32. `TestAShardThatIsFoundedAgainAfterAPowerCutKeepsTheVersion` is expected to fail.
