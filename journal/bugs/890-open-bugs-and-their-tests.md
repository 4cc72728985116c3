# 890. Open bugs and their tests

A bug that stays open has an entry in the [known issues](../../docs/known-issues.md), and should have a test that is marked as expected to fail. `git grep -e knownbug.Expect -e 'knownBug('` lists the marks.
This table has one row for each entry, in the same order. Of the 105 rows, 62 have a marked test, and an empty cell means that there is none. A marked test fails once its bug has gone. We have not checked that the others still hold.

| Entry | Marked test | What else shows it, or why there is none |
| --- | --- | --- |
| Stolen CPU gives gaps | `TestAWorkerIsNotFailedForItsFirstShortStall` | `scenarios/real-stolen.yaml` measures the gaps |
| A fleet with under half the CPU that it needs | | It needs starved processes. `TestFaultsAmongStarvedServersDropNoCall` holds that no call ends |
| A takeover disturbs the worker that takes over | | It needs a starved machine: [bug 702](702-a-takeover-holds-up-the-successors-calls.md) |
| A worker's garbage collection takes every idle core | | It needs a large heap on a real core: [bug 4152](4152-successors-collect-together.md) |
| Drains can pass 200 ms | `TestEverybodyBehindBusyGatewaysReachesTheNewOwnerAsSoon` | That is one cause. The rest needs load: `scenarios/real-upgrade.yaml` |
| A planned move can give a gap of over 2 s while commits take half a second | | It was seen in one run, and its cause is not known: [bug 4626](4626-moves-for-balance-in-a-storm.md) |
| With only two zones | | None yet: [two standbys](../two-standbys.md#what-is-left) |
| With clients or workers of the last release | `TestACrashSoonAfterANewFirstStandbyLeadsToOneThatReleasedClientsKnow` | [Bug 4610](4610-a-takeover-went-to-an-unpaired-second.md) |
| A takeover passes over standbys that it would overload | | None yet. [Bug 4602](4602-standbys-were-passed-over-for-seats.md) counts them in a model |
| A store node that starts after a gateway has frozen, and leads within 10 s, does not wait for that gateway's people | `TestANodeThatHasJustStartedWaitsForThePeopleOfAFrozenGateway` | [Bug 4153](4153-a-new-leader-forgot-the-last-seconds.md) |
| A route can use an SSRC that its client has left | `TestARouteGoesOnNoSSRCThatItsClientHasLeft` | [Bug 4481](4481-a-route-goes-on-a-left-ssrc.md) |
| A clock that is slewed by seconds, or stands still, makes the next hour's crashes worse | `TestARoomsClockDoesNotFollowAFastSlew` | [Bug 4901](4901-drifting-clocks-parted.md) |
| A worker's network can fill up | `TestAFullLinkThatAlwaysDropsTheSameVoicesImpairsItsWorker` | That is [bug 3203](3203-a-tests-link-always-dropped-the-same-voices.md). The gaps need a full link: [bug 632](632-stolen-time-and-full-links.md) |
| Video after a crash waits for a keyframe | | `scenarios/lossy.yaml` measures that delay, and `TestACrashOnALossyLinkFreezesForUnderASecond` bounds it |
| A shared screen can return late from a crash | `TestAPageThatACrashHasCutIsShownWithinTwoSeconds` | That is a presenter without the SDK: [bug 1132](1132-a-screen-after-a-crash.md) |
| Media can pause on a healthy worker | | Its cause is not known: [bug 876](876-two-tiles-froze-on-a-healthy-worker.md) |
| Recorded packets can be forwarded again | `TestAStreamThatBeganJustBeforeACrashIsNotPlayedAgain`, `TestWhatFollowedALongLossUnloggedIsNotPlayedAgain` | [Bug 1050](1050-replays-after-a-crash.md) |
| A change of layer can disturb that layer's other viewers | | It needs a real encoder: `sdk/js/test/layers.measure.ts` |
| A crash can lose about 0.4 s more of a talker's sound | | None yet. Its cause is inferred in bug 3183 |
| A talker's pause at a crash is reported as a gap | `TestATalkersShortPauseAtACrashIsNoGap` | |
| A packet that is late across a drain is lost | `TestAudioThatIsHeldUpAcrossADrainIsHeardWithoutRedundancy`, `TestAudioThatIsHeldUpFor400msAcrossADrainIsStillHeard` | [Bug 87](087-losses-around-handoffs.md) |
| Worn keys cost a handshake | `TestACrashThatFindsKeysWornOutNeedsNoGateway`, `TestKeysOutlastAnyNumberOfDrainsAfterANewLineage` | |
| A download that fills her link can pause a tile | | None yet, though a seed of the virtual link could show it: [bug 633](633-shared-and-policed-links.md) |
| A tile can freeze for half a second with no fault | | None yet. The audit found it: [bug 4904](4904-a-tile-stood-in-on-a-layer-that-was-stopped.md) |
| A lossy, narrow link gives late video | | None yet, though a seed of the virtual link could show it |
| New tiles can hold up audio | | None yet for what [bug 4154](4154-a-newcomers-sound-waits-behind-her-tiles.md) has left |
| A camera can freeze for about 2 s | `TestAFallingUplinkWithADeepQueueStopsNoTileForLong` | |
| A Firefox that only watches asks twice for lost packets | | It is Firefox's own behaviour: [bug 633](633-shared-and-policed-links.md) |
| Somebody who reaches neither her worker nor either standby has no media | | None yet |
| The whole fleet has not met all its limits | | It needs hundreds of machines: [bug 4761](4761-what-the-whole-fleet-still-misses.md) |
| Calls suffer from a full network before joins are refused | `TestAFleetDoesNotGrowIntoTheSameJamAgain` | The rest needs links with a limit on packets: [bug 4760](4760-a-cell-whose-network-is-full-collapses.md) |
| A worker can take 21 s to stop | `TestAWorkerThatIsToldToStopAsAZoneIsLostIsGoneIn20Seconds` | [Bug 3271](3271-late-recoveries-with-no-gateway.md) |
| A rush of joins waits | | It needs load: `make bench-overload`, and [rushes](../rushes.md) |
| A cell borrows only from the two before it | | It is the price of [cells](../cells.md) |
| One machine can take nearly twice its share of a lost zone | | It was seen in one run after the fix of [bug 4627](4627-a-host-took-twice-its-share-of-a-zone.md), and was not traced |
| A few rooms can move needlessly when a takeover fills a network | | It needs a full network: [bug 4625](4625-a-takeover-made-a-drain.md) |
| `helm rollback` can change the size of an autoscaled fleet at once | | It needs an API server: [bug 4121](4121-the-chart-stopped-workers.md) |
| A release that an earlier chart installed runs `lantern init` again | | The earlier chart is what runs: [bug 4121](4121-the-chart-stopped-workers.md) |
| A shard that restarts whole takes nearly 3 s to return | `TestAShardServesWithinTwoSecondsOfItsQuorumHoweverLongItsLog` | |
| Changes fall ever further behind if each sync of a busy shard takes over half a second | | `scenarios/bench/limit-disks.yaml` shows it: [a change, hop by hop](../hops.md) |
| An added shard depends on the older ones | `TestAnAddedShardMakesRoomsWhileAnOlderOneIsDown` | No command moves a saved room, so a test of that has nothing to call |
| A disk from before a restore can stop a shard | `TestAnAbandonedEraStopsNoShard` | |
| A room loses its latest lock and removals if the store's disks are lost or restored, its worker is dead or over 2 s late, and it has no standby that runs | `TestNoStrangerGetsInBeforeALateOwnerIsHeard` | The other cases have none: [bug 2230](2230-lost-disks-opened-meetings.md) |
| Old disks that are put back without a reboot can serve until a witness is heard | `TestStaleMarksServeNothingBeforeAWitnessIsHeard` | |
| After a clock was set back, a disk or a sleeping server from before a restore can stop a running shard | `TestADiskOfAnAbandonedLineageStopsNoRunAfterAClockWasSetBack` | |
| A store node that has stopped cleanly cannot vote again if the peer with its receipt fails meanwhile | `TestACleanStopHaltsNoShardWhoseKeeperThenStaysDown` | [Bug 4120](4120-a-full-disk-or-a-clean-stop-halted-a-shard.md) |
| If most of a shard's disks hang, changes wait for 5 s before any is refused | `TestChangesAreRefusedWithinASecondIfMostDisksHang` | [Bug 4885](4885-hung-disks-are-refused-late.md) |
| A drain that begins just as most store nodes reboot costs a handshake | `TestADrainWhoseClaimCommitsAsTheStoreRebootsKeepsItsKeys` | [Bug 4886](4886-a-drain-in-a-reboot-costs-new-keys.md) |
| Webhook ids can fall after a restore | `TestWebhookIDsRiseAfterARestoreInAnUnfinishedUpgrade` | Clocks that were set back have none: [bug 320](320-webhook-ids-after-a-restore.md) |
| Replaced machines can run a second store | `TestMachinesThatWereReplacedBeforeDisksHadIDsRunNoStore` | |
| An upgrade from the first version can import damage | `TestUpgradeImportsNoSharedDamageThatIsOlderThanTheLog` | |
| Clients keep trying for ever if a lost store is founded under a new id | `TestAClientOfAStoreThatWasReplacedIsToldThatItsCallIsOver` | It is the price of what `TestAnotherClustersGatewayNeitherEndsNorSplitsACall` requires |
| People who are cut off with a replaced worker go on hearing each other | `TestAnOwnerThatNoServerCanReachStops` | |
| A crash heals late | `TestAWorkerThatDiesUnderTheGuardIsReplacedWithNoGateway` | |
| A restore can undo a readmission from before the upgrade to this release | `TestARestoreUndoesNoReadmissionFromBeforeTheUpgrade` | Bug 4347 |
| A backup that the last release made has no dates for its rooms | `TestAnUndatedBackupUndoesNoSlowCommitAfterAPowerCut` | Bug 4503 |
| `restore --missing` cannot tell a power cut from old disks | `TestARoomThatWasDeletedAfterAPowerCutComesBackIfTheOperatorAsks` | [Bug 4500](4500-undeclared-old-disks-undid-a-deletion.md) |
| A loss of the store's disks can leave sessions unbilled | `TestSessionsAreBilledIfEveryDiskIsLostWithTheirOwner` | [Bug 3041](3041-a-new-era-billed-nobody.md) |
| Old disks can bill a session twice | `TestSomebodyWhoTimedOutInALostLogAndComesBackIsNotBilledAgain` | A restore that no server outlives has none: [bug 4881](4881-old-disks-billed-a-session-again.md) |
| A summary's `seconds` can include a store outage | `TestANewEraBillsNoTimeAfterSomebodyHasHungUp` | A pending end has none: [bug 4882](4882-a-pending-end-left-the-outage-unbilled.md) |
| A bill is too low if a room has no standby | `TestAnOwnerThatDiesWhileTheWholeStoreIsDownIsBilledUntilThen`, `TestAWorkerThatForwardsOnWithNoStoreIsBilledThoughItsLastReadingsAreLost` | Bugs [4560](4560-a-dead-worker-was-billed-on.md) and [4561](4561-a-cut-off-worker-forwards-unbilled.md). A move just as an end commits has none: [bug 4882](4882-a-pending-end-left-the-outage-unbilled.md) |
| A zone's loss can jam the gateways that are left | | It needs links with a limit on packets: [bug 4681](4681-a-crashed-gateways-clients-jammed-the-others.md) |
| A gateway that restarts fills only as people join | | It needs links with a limit on packets: [bug 4681](4681-a-crashed-gateways-clients-jammed-the-others.md) |
| A flood of large requests can slow a gateway's other rooms | | None yet. It was measured on real processes: [bug 4821](4821-nothing-bounded-a-gateways-unfinished-input.md) |
| A refusal waits behind its sender's feed | | None yet: [one room's share of a gateway](../one-copy-of-events.md#not-covered) |
| Somebody who plays nothing can take 3.6 s to leave a gateway that froze with her worker | `TestAnIdleClientLeavesAGatewayThatFrozeWithAllThreeWorkersWithinTwoSeconds` | [Bug 4600](4600-an-idle-client-was-slow-to-leave-a-frozen-gateway.md) |
| Somebody with no signalling can miss the news of a new second standby | `TestANewSecondStandbyIsPostedAgainAfterALossOfTwoSeconds` | [Bug 4611](4611-a-new-second-standby-was-not-posted.md) |
| A stalled worker can cost a client her connection in a store outage | | None yet: [bug 4725](4725-a-stalled-worker-cost-a-connection.md) |
| A gateway with a mistyped `--store` is ready | `TestAGatewayWithAMistypedStoreIsNeverReady` | |
| Media stops for a browser with no access to frames that reaches no gateway | | It needs such a browser, and an outage that outlasts a block |
| A talker on a starved device is heard late | | None yet: [bug 3222](3222-a-slow-audio-clock-looks-like-a-replay.md) |
| A browser's tile waits when its SSRC changes | "leaves the old SSRCs playing" in `sdk/js/test/sound.test.ts` | |
| A newcomer gets her media late | | None yet. The audit excuses the wait for her keys, as `TestANewcomerWaitsOnlyWhileHerKeysCannotCommit` says |
| Somebody who has closed her page remains in the roster | `TestSomebodyWhoHasClosedHerPageAtACrashIsRemovedInTime` | |
| A join whose device vanishes can end her other device's call | `TestAJoinWhoseClientVanishesOnceItIsLoggedReplacesNobody` | [Bug 1030](1030-a-join-that-was-given-up.md) |
| Clients redial a gateway that stalls across a drain | `TestAFeedThatADrainsMediaOvertookCostsNoConnection` | |
| Proxies with default settings add delays | `TestABalancerThatKeepsPickingASilentGatewayCostsUnderTwoSeconds`, `TestGatewaysRestartInTurnBehindNginxWithItsDefaults` | |
| Firefox returns late from an outage | "is back as soon with its six connections to a server" in `sdk/js/src/session.test.ts` | |
| Firefox behind many TURN servers | | It needs Firefox and TURN servers, and its cause is not known |
| Firefox that has only TURN and no gateway can stay unheard | "a route that is posted again does not cancel the restart that confirms it" in `sdk/js/src/steering.test.ts` | That shows the likely cause, and the real case was not traced: [bug 4806](4806-firefox-behind-turn-restarted-too-often.md) |
| An SDK before the fifth version can need a new handshake after a crash | `TestABrowserWhoseClockStoppedIsHeardAfterAnUnmuteJustBeforeACrash` | |
| A paused stream loses its start after a crash | `TestAPausedStreamWithNoReportsLosesLittleThoughItsRoomWaitedForAWorker` | |
| A player stops in a long store outage | `TestAPlayersVideoOutlastsAnyOutage` | |
| A WHIP or WHEP session ends | `TestAPlayerKeepsItsSessionThroughANewLineageOfTheStore` | The other causes need a real client |
| A relay that hears only a replaced worker passes its packets on | `TestARelayThatIsCutOffWithTheOldOwnerShutsItOut` | |
| A client does not return from a relay | | It needs a real client whose UDP is blocked and then let through |
| A relay with four busy loops can give gaps | | It was seen once, in `scenarios/bench/relay-cost.yaml` |
| AV1 with spatial layers does not play | | None yet |
| A resume while `livekit-client` adds a section for a track is a rejoin | `TestACrashAsASectionIsAdded` | |
| Reliable packets can be missed if her gateway and the room's worker crash together | `TestTheGoSDKGetsAPacketThatWasLostAmongLossyOnesAsAWholeMachineFailed` | [Bug 4522](4522-packets-come-twice-if-the-worker-crashes-too.md). Firefox's case and a leaver's long packet have none |
| A client can get up to 10 s of reliable packets twice | `TestNoPacketAmongLossyOnesComesTwiceAfterAWholeMachineFailsInALongOutage`, `TestARejoinIsGivenNothingThatWasSentUnderAnOwnerThatHasCrashed` | Bugs 4522 and 4521 |
| Packets that `livekit-client` held back during a resume can be lost | | None for what [bug 2663](2663-a-long-outage-ended-firefoxs-call.md) has left |
| A move drops the reliable packets that cannot reach her within 2 s | `TestAMoveThatCannotWaitLosesNoPacketThatSheIsOwed` | [Bug 4867](4867-a-move-dropped-packets-on-their-way.md) |
| After a gateway's crash, a waiting change of attributes can be refused for lack of space | | None for what [bug 4740](4740-folding-lost-the-space-that-an-update-freed.md) has left |
| On an overloaded machine, a native SDK can report a departure ahead of the leaver's last packets | `TestANativeSDKThatLagsForASecondGetsALeaversLastPacketFirst` | Bug 4523 |
| With no relay, the Go SDK's join can fail | | None for what [bug 4868](4868-a-handoff-in-a-first-handshake-failed-a-join.md) has left |
| A partition can be a rejoin | | It is what remains of [bug 3141](3141-partitions-made-phones-rejoin.md), and was found by reading |
| Her last reliable packet can be lost | | It is what remains of [bug 3140](3140-a-large-lossy-packet-stalled-a-successor.md), and was found by reading |
| The Go SDK takes 35 s to leave a frozen gateway | | It needs that SDK and 35 s. `TestMeasureEachProcessFailing` measures the remedy |
| New keys can be a rejoin | `TestAPacketThatAHandoffHasLostIsRepeatedBeforeNewKeys` | That has the packets in flight. The rest are limits of the clients. `TestAClientThatCannotRenewItsKeysJoinsAgain` and `TestAPacketThatARestartLostForGoodIsARejoin` hold the rejoin: [bug 3042](3042-worn-keys-make-a-phone-rejoin.md) |
| A recording has a hole | `TestWhatARecorderCouldNotStoreOutlastsItsMachine` | |
| A stream that is already out when a store outage begins may stay out until that ends | | None for what [bug 4541](4541-a-streams-hole-in-an-outage.md) has left |
| A sudden lasting rise in a microphone's delay can put a silence into a recording | `TestALastingRiseInDelayIsNoPause` | Bug 4544 |
| A stream's server that hangs is noticed only once its machine's buffer is full | `TestAStreamWhoseServerHangsBehindALargeBufferHasAHole` | [Bug 4903](4903-a-silent-server-left-no-hole.md) |
| A recorder whose whole `--capacity` is taken takes no single tracks | `TestARecorderThatIsFullOfProgrammesTakesSingleTracks` | [Bug 4863](4863-a-tracks-egress-took-a-whole-core.md) |

## The rules of encryption

We took eleven rules out of the room and the forwarder, one at a time, and ran the tests of that package. Five were noticed, and six were not.
`TestEncryptionThatNobodyCouldReadIsRefused` now notices three of those: an unknown kind, encrypted H.264, and a subscriber without encryption.
`TestAnEncryptedTalkerIsSentOnlyToThoseWhoCanDecrypt` notices the two that keep ciphertext out of talker slots.
The last makes an encrypted picture a hole in a programme. `TestEncryptedTracksAreLeftOutOfARecordingAndBarANewOne` asserts that on real processes, and we did not run it without the rule.
