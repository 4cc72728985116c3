# 890. Open bugs and their tests

A bug that stays open has an entry in the [known issues](../../docs/known-issues.md), and should have a test that is marked as expected to fail. `git grep -e knownbug.Expect -e 'knownBug('` lists the marks.
This table has the entries and their marked tests. About half of the rows have one, and an empty cell means that there is none. A marked test fails once its bug has gone. We have not checked that the others still hold.

| Entry | Marked test | What else shows it, or why there is none |
| --- | --- | --- |
| Stolen CPU gives gaps | `TestAWorkerIsNotFailedForItsFirstShortStall` | `scenarios/real-stolen.yaml` measures the gaps |
| A fleet with under half the CPU that it needs | | It needs starved processes. `TestFaultsAmongStarvedServersDropNoCall` holds that no call ends |
| A takeover disturbs the worker that takes over | | It needs a starved machine: [bug 702](702-a-takeover-holds-up-the-successors-calls.md) |
| A worker's garbage collection takes every idle core | | It needs a large heap on a real core: [bug 4152](4152-successors-collect-together.md) |
| Drains can pass 200 ms | `TestEverybodyBehindBusyGatewaysReachesTheNewOwnerAsSoon` | That is one cause. The rest needs load: `scenarios/real-upgrade.yaml` |
| A planned move can give a gap while commits are slow | | It was seen in one run, and its cause is not known: [bug 4626](4626-moves-for-balance-in-a-storm.md) |
| With only two zones, a zone's loss can need a gateway | | None yet: [two standbys](../two-standbys.md#what-is-left) |
| With the last release's clients or workers, a crash can need a gateway | | None yet: [bug 4610](4610-a-takeover-went-to-an-unpaired-second.md) |
| A takeover passes over standbys that it would overload | | None yet. [Bug 4602](4602-standbys-were-passed-over-for-seats.md) counts them in a model |
| A worker's network can fill up | `TestAFullLinkThatAlwaysDropsTheSameVoicesImpairsItsWorker` | That is [bug 3203](3203-a-tests-link-always-dropped-the-same-voices.md). The gaps need a full link: [bug 632](632-stolen-time-and-full-links.md) |
| Video after a crash waits for a keyframe | | `scenarios/lossy.yaml` measures that delay, and `TestACrashOnALossyLinkFreezesForUnderASecond` bounds it |
| A handshake that takes over 10 s fails | `TestAClientThatKeepsTryingMayAnswerLate` | [Bug 3162](3162-a-late-answer-meets-a-second-handshake.md) |
| A shared screen returns late from a crash | `TestAPageThatACrashHasCutIsShownWithinTwoSeconds` | [Bug 711](711-screens-after-a-crash.md) |
| A partition can be a rejoin; her last reliable packet can be lost | | They are what remains of bugs 3141 and [3140](3140-a-large-lossy-packet-stalled-a-successor.md), and were found by reading |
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
| New tiles can hold up audio | | None yet for what [bug 4154](4154-a-newcomers-sound-waits-behind-her-tiles.md) has left |
| A camera can freeze for about 2 s | `TestAFallingUplinkWithADeepQueueStopsNoTileForLong` | |
| A Firefox that only watches asks twice for lost packets | | It is Firefox's own behaviour: [bug 633](633-shared-and-policed-links.md) |
| Somebody who reaches neither her worker nor its first standby has no media | | None yet |
| The whole fleet has not met all its limits | | It needs hundreds of machines: [bug 4761](4761-what-the-whole-fleet-still-misses.md) |
| A cell whose machines' networks are full | | It needs links with a limit on packets: [bug 4760](4760-a-cell-whose-network-is-full-collapses.md) |
| A worker can take 21 s to stop | | The audit shows it on some seeds: [bug 3271](3271-late-recoveries-with-no-gateway.md) |
| A rush of joins waits | | It needs load: `make bench-overload`, and [rushes](../rushes.md) |
| A cell borrows only from the two before it | | It is the price of [cells](../cells.md) |
| One machine can take nearly twice its share of a lost zone | | It was seen in one run after the fix of [bug 4627](4627-a-host-took-twice-its-share-of-a-zone.md), and was not traced |
| A few rooms can move needlessly when a takeover fills a network | | It needs a full network: [bug 4625](4625-a-takeover-made-a-drain.md) |
| Changes fall behind if each sync takes over half a second | | `scenarios/bench/limit-disks.yaml` shows it: [a change, hop by hop](../hops.md) |
| A shard that restarts whole takes nearly 3 s to return | `TestAShardServesWithinTwoSecondsOfItsQuorumHoweverLongItsLog` | |
| An added shard depends on the older ones | `TestAnAddedShardMakesRoomsWhileAnOlderOneIsDown` | No command moves a saved room, so a test of that has nothing to call |
| A disk from before a restore can stop a shard | `TestAnAbandonedEraStopsNoShard` | |
| A new era can leave sessions unbilled | `TestSessionsAreBilledIfEveryDiskIsLostWithTheirOwner` | [Bug 3041](3041-a-new-era-billed-nobody.md) |
| Replaced machines can run a second store | `TestMachinesThatWereReplacedBeforeDisksHadIDsRunNoStore` | |
| An upgrade from the first version can import damage | `TestUpgradeImportsNoSharedDamageThatIsOlderThanTheLog` | |
| Clients keep trying for ever if a lost store is founded under a new id | `TestAClientOfAStoreThatWasReplacedIsToldThatItsCallIsOver` | It is the price of what `TestAnotherClustersGatewayNeitherEndsNorSplitsACall` requires |
| People who are cut off with a replaced worker go on hearing each other | `TestAnOwnerThatNoServerCanReachStops` | |
| A crash heals late | `TestAWorkerThatDiesUnderTheGuardIsReplacedWithNoGateway` | |
| A zone's loss can jam the gateways; one that restarts fills only as people join | | They need links with a limit on packets: [bug 4681](4681-a-crashed-gateways-clients-jammed-the-others.md) |
| Nothing bounds the sum of partly received messages; a refusal waits behind its sender's feed | | None yet: [one room's share of a gateway](../one-copy-of-events.md#not-covered) |
| Somebody who plays nothing can take 3.6 s to leave a frozen gateway | | None yet: [bug 4600](4600-an-idle-client-was-slow-to-leave-a-frozen-gateway.md) |
| Somebody with no signalling can miss a new second standby | | None yet: [bug 4611](4611-a-new-second-standby-was-not-posted.md) |
| A stalled worker can cost a client her connection | | None yet: [bug 4725](4725-a-stalled-worker-cost-a-connection.md) |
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
| An SDK before the fifth version can need a new handshake after a crash | `TestABrowserWhoseClockStoppedIsHeardAfterAnUnmuteJustBeforeACrash` | |
| A paused stream loses its start after a crash | `TestAPausedStreamWithNoReportsLosesLittleThoughItsRoomWaitedForAWorker` | |
| A player stops in a long store outage | `TestAPlayersVideoOutlastsAnyOutage` | |
| A WHIP or WHEP session ends | `TestAPlayerKeepsItsSessionThroughANewLineageOfTheStore` | The other causes need a real client |
| A relay that hears only a replaced worker passes its packets on | `TestARelayThatIsCutOffWithTheOldOwnerShutsItOut` | |
| A client does not return from a relay | | It needs a real client whose UDP is blocked and then let through |
| A relay with four busy loops can give gaps | | It was seen once, in `scenarios/bench/relay-cost.yaml` |
| A resume while `livekit-client` adds a section for a track is a rejoin | `TestACrashAsASectionIsAdded` | |
| Reliable packets can be missed if her gateway and the room's worker crash together | `TestTheGoSDKGetsAPacketThatWasLostAmongLossyOnesAsAWholeMachineFailed` | [Bug 4522](4522-packets-come-twice-if-the-worker-crashes-too.md). Firefox's case and a leaver's long packet have none |
| The Go SDK takes 35 s to leave a frozen gateway | | It needs that SDK and 35 s. `TestMeasureEachProcessFailing` measures the remedy |
| New keys can be a rejoin | `TestAPacketThatAHandoffHasLostIsRepeatedBeforeNewKeys` | That has the packets in flight. The rest are limits of the clients. `TestAClientThatCannotRenewItsKeysJoinsAgain` and `TestAPacketThatARestartLostForGoodIsARejoin` hold the rejoin: [bug 3042](3042-worn-keys-make-a-phone-rejoin.md) |
| A recording has a hole | `TestWhatARecorderCouldNotStoreOutlastsItsMachine` | |
| Switching autoscaling on stops all workers but one; a rollback runs `lantern init` | `TestSwitchingAutoscalingOnKeepsTheWorkers`, `TestARollbackToTheFirstRevisionFoundsNoStore` | Bug 4121. Both tests only render the chart |
| Refused LiveKit joins go unseen | `TestAJoinWithABadTokenIsLogged` | Bug 4124. The missing alert has no test |
| A store node that starts after a gateway has frozen does not wait for its people | | None yet for what [bug 4153](4153-a-new-leader-forgot-the-last-seconds.md) has left |
| A room loses its latest lock and removals | `TestALockOutlastsAnOwnerThatHasNoStandbyAndMissesTheRollCall` | Bug 2230 |
| A removal in the first moments of a new era can miss somebody | | It was found by reading: [bug 4724](4724-a-removal-missed-a-recovered-session.md) |
| Old disks can serve until a witness is heard; a clock that was set back can stop a shard | | None yet |
| A clean stop of a second node halts the shard | `TestACleanStopAndACrashHaltNoShardWithANodeDown` | Bug 4120 |
| Webhook ids can fall after a restore | | None for what [bug 320](320-webhook-ids-after-a-restore.md) has left |
| A bill is too low | | None for what bugs [4560](4560-a-dead-worker-was-billed-on.md) and [4561](4561-a-cut-off-worker-forwards-unbilled.md) have left |
| A waiting change of attributes can be refused for lack of space | | None for what [bug 4740](4740-folding-lost-the-space-that-an-update-freed.md) has left |
| A client can get reliable packets twice | `TestNoPacketAmongLossyOnesComesTwiceAfterAWholeMachineFailsInALongOutage`, `TestARejoinIsGivenNothingThatWasSentUnderAnOwnerThatHasCrashed` | Bugs 4522 and 4521 |
| A native SDK can report a departure ahead of the leaver's last packets | `TestANativeSDKThatLagsForASecondGetsALeaversLastPacketFirst` | Bug 4523 |
| Packets that `livekit-client` held back can be lost | `TestAPacketThatIsHeldBackAheadOfAFileIsNotLost` | Bug 2663. The slow ICE restart has none |
| A route can use an SSRC that its client has left | `TestARouteGoesOnNoSSRCThatItsClientHasLeft` | [Bug 4481](4481-a-route-goes-on-a-left-ssrc.md) |
| A restore can undo a readmission | `TestARestoreUndoesNoReadmissionFromBeforeTheUpgrade` | Bug 4347 |
| A backup that the last release made has no dates | `TestAnUndatedBackupUndoesNoSlowCommitAfterAPowerCut` | Bug 4503 |
| `restore --missing` cannot tell a power cut from old disks | | None yet: bug 4500 |
| A stream that its server drops is not tried again | `TestAStreamThatItsServerDropsIsTriedAgainInAStoreOutage` | Bug 4541 |
| A rise in a microphone's delay can put a silence into a recording | `TestALastingRiseInDelayIsNoPause` | Bug 4544 |
| AV1 with spatial layers does not play | | None yet |
| A rotation of keys leaves recorders out; a browser's detour needs a gateway | | None yet: bugs 4123 and 4130 to 4132 |
| CI passes however many fault tests are unjudged | | None yet: [bug 4202](4202-excuses-wider-than-the-promises.md) |

## The rules of encryption

We took eleven rules out of the room and the forwarder, one at a time, and ran the tests of that package. Five were noticed, and six were not.
`TestEncryptionThatNobodyCouldReadIsRefused` now notices three of those: an unknown kind, encrypted H.264, and a subscriber without encryption.
`TestAnEncryptedTalkerIsSentOnlyToThoseWhoCanDecrypt` notices the two that keep ciphertext out of talker slots.
The last makes an encrypted picture a hole in a programme. `TestEncryptedTracksAreLeftOutOfARecordingAndBarANewOne` asserts that on real processes, and we did not run it without the rule.
