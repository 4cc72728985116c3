# 890. Open bugs and their tests

A bug that stays open has an entry in the [known issues](../../docs/known-issues.md), and should have a test that is marked as expected to fail. `git grep -e knownbug.Expect -e 'knownBug('` lists the marks.
This table has the entries and their marked tests. Over half of the entries have one. A marked test fails once its bug has gone. We have not checked that the others still hold.

| Entry | Marked test | What else shows it, or why there is none |
| --- | --- | --- |
| Stolen CPU gives gaps | `TestAWorkerIsNotFailedForItsFirstShortStall` | `scenarios/real-stolen.yaml` measures the gaps |
| A fleet with under half the CPU that it needs | | It needs starved processes. `TestFaultsAmongStarvedServersDropNoCall` holds that no call ends |
| A takeover disturbs the worker that takes over | | It needs a starved machine: [bug 702](702-a-takeover-holds-up-the-successors-calls.md) |
| Drains can pass 200 ms | `TestEverybodyBehindBusyGatewaysReachesTheNewOwnerAsSoon` | That is one cause. The rest needs load: `scenarios/real-upgrade.yaml` |
| A zone that is lost just as a room moves within it | `TestAZoneThatIsLostAtADrainsClaimNeedsNoGateway` | [Bug 3202](3202-a-zone-lost-at-a-drains-claim.md) |
| A worker's network can fill up | `TestAFullLinkThatAlwaysDropsTheSameVoicesImpairsItsWorker` | That is [bug 3203](3203-a-tests-link-always-dropped-the-same-voices.md). The gaps need a full link: [bug 632](632-stolen-time-and-full-links.md) |
| Video after a crash waits for a keyframe | | `scenarios/lossy.yaml` measures that delay, and `TestACrashOnALossyLinkFreezesForUnderASecond` bounds it |
| A handshake that takes over 10 s fails | `TestAClientThatKeepsTryingMayAnswerLate` | [Bug 3162](3162-a-late-answer-meets-a-second-handshake.md) |
| A shared screen returns late from a crash | `TestAPageThatACrashHasCutIsShownWithinTwoSeconds` | [Bug 711](711-screens-after-a-crash.md) |
| A partition can be a rejoin; her last reliable packet can be lost | | They are what remains of bugs 3141 and 3140, and were found by reading |
| A VP8 picture can be smeared | `TestAPlayersBaseLayerIndexMovesForwardAcrossACrashInAnOutage` | |
| Media can pause on a healthy worker | | Its cause is not known: [bug 876](876-two-tiles-froze-on-a-healthy-worker.md) |
| Recorded packets can be forwarded again | `TestAStreamThatBeganJustBeforeACrashIsNotPlayedAgain`, `TestWhatFollowedALongLossUnloggedIsNotPlayedAgain` | [Bug 1050](1050-replays-after-a-crash.md) |
| A change of layer can disturb that layer's other viewers | | It needs a real encoder: `sdk/js/test/layers.measure.ts` |
| A crash can lose about 0.4 s more of a talker's sound | | None yet. Its cause is inferred in bug 3183 |
| A talker's pause at a crash is reported as a gap | `TestATalkersShortPauseAtACrashIsNoGap` | |
| A packet that is late across a drain is lost | `TestAudioThatIsHeldUpAcrossADrainIsHeardWithoutRedundancy`, `TestAudioThatIsHeldUpFor400msAcrossADrainIsStillHeard` | [Bug 87](087-losses-around-handoffs.md) |
| Worn keys cost a handshake | `TestACrashThatFindsKeysWornOutNeedsNoGateway`, `TestKeysOutlastAnyNumberOfDrainsAfterANewLineage` | The case of an unfinished upgrade has none |
| A download that fills her link can pause a tile | | None yet, though a seed of the virtual link could show it: [bug 633](633-shared-and-policed-links.md) |
| A lossy, narrow link gives late video | | None yet, though a seed of the virtual link could show it |
| New tiles can hold up audio | `TestTilesThatStartFromTheCacheDoNotHoldUpAudio` | [Bug 821](821-new-tiles-hold-up-audio.md) |
| A camera can freeze for about 2 s | `TestAFallingUplinkWithADeepQueueStopsNoTileForLong` | |
| A Firefox that only watches asks twice for lost packets | | It is Firefox's own behaviour: [bug 633](633-shared-and-policed-links.md) |
| Somebody who reaches neither her worker nor its standby has no media | | None yet |
| The whole fleet has not met its limits | | It needs hundreds of machines: `scenarios/fleet-cells.yaml` |
| A worker can take 21 s to stop | | The audit shows it on some seeds: [bug 3271](3271-late-recoveries-with-no-gateway.md) |
| A rush of joins waits | | It needs load: `make bench-overload`, and [rushes](../rushes.md) |
| A cell borrows only from the two before it | | It is the price of [cells](../cells.md) |
| A shard that restarts whole takes nearly 3 s to return | `TestAShardServesWithinTwoSecondsOfItsQuorumHoweverLongItsLog` | |
| An added shard depends on the older ones | `TestAnAddedShardMakesRoomsWhileAnOlderOneIsDown` | No command moves a saved room, so a test of that has nothing to call |
| A disk from before a restore can stop a shard | `TestAnAbandonedEraStopsNoShard` | |
| A new era can leave sessions unbilled | `TestSessionsAreBilledIfEveryDiskIsLostWithTheirOwner` | [Bug 3041](3041-a-new-era-billed-nobody.md) |
| Replaced machines can run a second store | `TestMachinesThatWereReplacedBeforeDisksHadIDsRunNoStore` | |
| An upgrade from the first version can import damage | `TestUpgradeImportsNoSharedDamageThatIsOlderThanTheLog` | |
| Clients keep trying for ever if a lost store is founded under a new id | `TestAClientOfAStoreThatWasReplacedIsToldThatItsCallIsOver` | It is the price of what `TestAnotherClustersGatewayNeitherEndsNorSplitsACall` requires |
| People who are cut off with a replaced worker go on hearing each other | `TestAnOwnerThatNoServerCanReachStops` | |
| A crash heals late | `TestAWorkerThatDiesUnderTheGuardIsReplacedWithNoGateway` | |
| A crash while every gateway is down can wait for their return | | The audit shows it on some seeds: [bug 3271](3271-late-recoveries-with-no-gateway.md) |
| A gateway with a mistyped `--store` is ready | `TestAGatewayWithAMistypedStoreIsNeverReady` | |
| Media stops for a browser with no access to frames that reaches no gateway | | It needs such a browser, and an outage that outlasts a block |
| A talker on a starved device is heard late | | None yet: [bug 3222](3222-a-slow-audio-clock-looks-like-a-replay.md) |
| A browser's tile waits when its SSRC changes | "leaves the old SSRCs playing" in `sdk/js/test/sound.test.ts` | |
| A newcomer gets her media late | | None yet. The audit excuses the wait for her keys, as `TestANewcomerWaitsOnlyWhileHerKeysCannotCommit` says |
| Somebody who has closed her page remains in the roster | `TestSomebodyWhoHasClosedHerPageAtACrashIsRemovedInTime` | |
| A join that was given up can end her other device's call | `TestAJoinThatIsGivenUpOnceItIsLoggedReplacesNobody` | |
| Clients redial a gateway that stalls across a drain | `TestAFeedThatADrainsMediaOvertookCostsNoConnection` | |
| Proxies with default settings add delays | `TestABalancerThatKeepsPickingASilentGatewayCostsUnderTwoSeconds`, `TestGatewaysRestartInTurnBehindNginxWithItsDefaults` | |
| Firefox returns late from an outage | "is back as soon with its six connections to a server" in `sdk/js/src/session.test.ts` | |
| Firefox behind many TURN servers | | It needs Firefox and TURN servers, and its cause is not known |
| An SDK before the fifth version can need a new handshake after a crash | `TestABrowserWhoseClockStoppedIsHeardAfterAnUnmuteJustBeforeACrash` | |
| A paused stream loses its start after a crash | `TestAPausedStreamWithNoReportsLosesLittleThoughItsRoomWaitedForAWorker` | |
| A player stops in a long store outage | `TestAPlayersVideoOutlastsAnyOutage` | |
| A WHIP or WHEP session ends | `TestAPlayerKeepsItsSessionThroughANewLineageOfTheStore` | The other causes need a real client |
| A relay that hears only a replaced worker passes its packets on | `TestARelayThatIsCutOffWithTheOldOwnerShutsItOut` | |
| A client does not return from a relay | | It needs a real client whose UDP is blocked and then let through |
| A relay with four busy loops can give gaps | | It was seen once, in `scenarios/bench/relay-cost.yaml` |
| A resume while `livekit-client` adds a section for a track is a rejoin | `TestACrashAsASectionIsAdded` | |
| The Go SDK can miss a reliable packet at a gateway's crash | `TestTheGoSDKGetsAPacketThatTheNetworkLostBeforeACrash` | Bug 1160 |
| Firefox 140 can miss a reliable packet at a gateway's crash | `TestACrashDuringARetransmissionCostsUsrsctpNoPacket` | |
| The Go SDK takes 35 s to leave a frozen gateway | | It needs that SDK and 35 s. `TestMeasureEachProcessFailing` measures the remedy |
| New keys can be a rejoin | | Those are limits of the clients. `TestAClientThatCannotRenewItsKeysJoinsAgain` and `TestAPacketThatARestartLostForGoodIsARejoin` hold the rejoin: [bug 3042](3042-worn-keys-make-a-phone-rejoin.md) |
| A recording has a hole | `TestWhatARecorderCouldNotStoreOutlastsItsMachine` | |
| Small messages in a large room take a gateway's memory | `TestSmallEventsCostAStalledClientNoMoreThanItsBacklog` | Bug 4100. The test covers one socket. Nothing bounds the sum over a room either |
| A small LiveKit request takes a gateway's memory | `TestASmallHelloDoesNotUnpackToAHugeNumberOfTracks` | Bug 4102. The copy of a file for each listener has no test yet |
| A starved worker times out people whose packets it has dropped | `TestAStarvedWorkerTimesOutNobodyWhoseReportsItDiscards` | Bug 4103. `TestSeldomReportsKeepAListenerInHerRoom` is the control |
| The loss of many workers quarantines innocent rooms | `TestTheLossOfManyWorkersAtOnceQuarantinesNoRoom` | Bug 4113 |
| Switching autoscaling on stops all workers but one; a rollback runs `lantern init` | `TestSwitchingAutoscalingOnKeepsTheWorkers`, `TestARollbackToTheFirstRevisionFoundsNoStore` | Bug 4121. Both tests only render the chart |
| Refused LiveKit joins go unseen | `TestAJoinWithABadTokenIsLogged` | Bug 4124. The missing alert has no test |
| A room has no standby for a second after a takeover | `TestARoomHasAStandbySoonAfterATakeover` | Bug 4151. After a drain it has one, as `TestADrainsClaimBringsTheNextStandby` holds |
| A new leader moves rooms whose people are behind a frozen gateway | `TestANewLeaderWaitsForThePeopleOfAFrozenGateway` | Bug 4153. `TestALeaderThatSawAGatewayFreezeWaitsForItsPeople` is the control |
| A room loses its latest lock and removals | `TestALockOutlastsAnOwnerThatHasNoStandbyAndMissesTheRollCall`, `TestAMeetingsEndOutlastsAnOwnerThatIsLostWithTheDisks` | Bugs 2230 and 4562 |
| A clean stop of a second node halts the shard | `TestACleanStopAndACrashHaltNoShardWithANodeDown` | Bug 4120 |
| A restored first shard can make rooms twice | `TestThePresentSettingsAreNoEarlierListOfARestoredShard` | Bug 1012 |
| Webhook ids can fall after a restore | `TestWebhookIDsRiseUnderAnOwnerWhoseSuccessorWasLostWithTheLog` | Bug 320 |
| A bill is too low | `TestAWorkerThatForwardsOnWithNoStoreAndNoSpareIsBilledForThat` | Bug 4561. What is left of 4560 has no test |
| A gateway's crash keeps only 2 KiB of waiting changes | `TestACrashLosesNoUpdateThatIsTooLargeForAToken` | Bug 4045 |
| A client can get reliable packets twice | `TestNoPacketComesTwiceAfterAWholeMachineFailsInALongOutage` | Bug 4522 |
| A gap in a client's packets is given up | `TestAPacketThatItsSDKRepeatsLateIsNotLost` | Bug 2663 |
| A route can use an SSRC that its client has left | `TestARouteGoesOnNoSSRCThatItsClientHasLeft` | Bug 4481 |
| Somebody who sleeps for a minute must join again | | Seed 212 of `TestRandomSchedulesOfPolicies` shows it, until the draws next change: bug 4391 |
| The three entries on restores, and the two new ones on recordings | | None yet: bugs 4347, 4500, 4503, 4541 and 4544 |
| One busy room holds up the others; an added shard with cells; rotations; browsers' detours; LiveKit's clients with no gateway | | None yet: bugs 4101, 4114, 4123 and 4130 to 4134 |

## The rules of encryption

We took eleven rules out of the room and the forwarder, one at a time, and ran the tests of that package. Five were noticed, and six were not.
`TestEncryptionThatNobodyCouldReadIsRefused` now notices three of those: an unknown kind, encrypted H.264, and a subscriber without encryption.
`TestAnEncryptedTalkerIsSentOnlyToThoseWhoCanDecrypt` notices the two that keep ciphertext out of talker slots.
The last makes an encrypted picture a hole in a programme. `TestEncryptedTracksAreLeftOutOfARecordingAndBarANewOne` asserts that on real processes, and we did not run it without the rule.
