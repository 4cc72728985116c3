# 890. Open bugs and their tests

A bug that stays open should have an entry in the [known issues](../../docs/known-issues.md), and a test that is marked as expected to fail. We matched the two lists.
Of 53 entries, 17 had such a test. We added ten, each of which runs in virtual time or on plain data, in under half a second. That leaves 26 without one.
Four entries were added later, and have no test either: see [833](833-open-finds-of-the-whole-fleet.md) and [876](876-two-tiles-froze-on-a-healthy-worker.md).
The scenarios and measurements in the last column were not run again for this list, and we have not checked that the entries without a test still hold.

| Entry | Marked test | What else shows it, or why there is none |
| --- | --- | --- |
| Rooms are not saved, and some answers are not final | `TestALockOutlastsAnEmptyRoomBeforeTheUpgradeIsFinished` (new) | The repeated 404 and the undone drain have none yet: [bug 520](520-repeat-of-a-404.md), [bug 524](524-undo-misses-an-absent-worker.md) |
| A restore is only partly fenced | `TestASessionThatARestoreLostReplacesNoPhoneBeforeTheUpgradeIsFinished` (new) | The other three need processes of the older release |
| Video after a crash waits for a keyframe on lossy links | | A delay that `scenarios/lossy.yaml` measures. `TestACrashOnALossyLinkFreezesForUnderASecond` bounds it |
| A worker that only its clients have lost is replaced late | | It is the length of a timeout, measured in [its decision](../lost-by-its-clients.md) |
| A shared screen returns late from a crash | | It needs a real encoder: `sdk/js/test/screen.measure.ts`, [bug 711](711-screens-after-a-crash.md) |
| Drains can pass 200 ms | `TestEverybodyBehindBusyGatewaysReachesTheNewOwnerAsSoon`, for one cause | The rest needs load: `scenarios/real-upgrade.yaml`, `scenarios/bench/large-drain-both.yaml` |
| Stolen CPU gives gaps | `TestAWorkerIsNotFailedForItsFirstShortStall` | `scenarios/real-stolen.yaml` measures the gaps |
| A takeover disturbs the worker that takes over | | It needs a starved machine: [bug 702](702-a-takeover-holds-up-the-successors-calls.md) |
| A worker's network fills up | | It needs a full link: [bug 632](632-stolen-time-and-full-links.md) |
| A change of layer can disturb other viewers | | It needs a real encoder: `sdk/js/test/layers.measure.ts` |
| A tile freezes when it changes from a late publisher | `TestASwitchAwayFromALatePublisherMakesNoLeapInTime` | |
| A download can pause a tile for some seconds | | None yet, though a seed of the virtual link could show it. `TestACallKeepsItsShareBesideDownloads` plays downloads: [bug 633](633-shared-and-policed-links.md) |
| A lossy, narrow link gives late video | | None yet, though a seed of the virtual link could show it |
| New tiles can hold up audio on a narrow link | `TestTilesThatStartFromTheCacheDoNotHoldUpAudio` | |
| A Firefox that only watches asks twice for lost packets | | It is Firefox's own behaviour: [bug 633](633-shared-and-policed-links.md) |
| A rush of joins waits | | It needs load: `make bench-overload`, and [rushes](../rushes.md) |
| A fleet that has shrunk keeps no reserve | `TestAFleetThatHasJustShrunkKeepsAReserve` (new) | |
| A rush of new rooms leaves meetings no space to grow | `TestARushOfNewRoomsLeavesSpaceForTheMeetingsToGrow` | |
| The whole fleet has not met its limits | | It needs hundreds of machines: `scenarios/fleet-short.yaml` |
| Every gateway hears of every room | | A cost with no limit to assert, measured in [a larger fleet](../three-times.md) |
| A shard that restarts whole takes seconds to return | `TestAShardServesWithinTwoSecondsOfItsQuorumHoweverLongItsLog` | |
| A quorum is lost while a node gets a new name | `TestAQuorumLostInARenamingReturnsByItself` | |
| An added shard depends on the older ones | `TestAnAddedShardMakesRoomsWhileAnOlderOneIsDown` (new) | No command moves a saved room, so a test has nothing to call |
| A store of one node cannot declare a restore | | The procedure does not exist, so a test has nothing to call: [bug 604](604-restored-log.md) |
| Clients keep trying after a store is replaced by another | | It is the price of what `TestAnotherClustersGatewayNeitherEndsNorSplitsACall` requires |
| A crash during a wide partition heals late | `TestAWorkerThatDiesUnderTheGuardIsReplacedWithNoGateway` | |
| Media stops for somebody who reaches no gateway | `TestSomebodyWithoutSignallingKeepsTheirMediaPastADrainsDeadline`, `TestSomebodyWithoutSignallingKeepsTheirMediaThroughALongOutage` | |
| A tile waits when its stream changes | "leaves the old SSRCs playing" in `sdk/js/test/sound.test.ts` | |
| A newcomer gets her media late | | None yet. The audit excuses the wait for her keys, as `TestANewcomerWaitsOnlyWhileHerKeysCannotCommit` says. For browsers see [bug 802](802-a-drain-overtook-a-handshake.md) |
| Somebody who has closed her page stays in the roster | | Nothing tells her from somebody who will return, whose place must be kept |
| A refused join gets in after a key is retired | `TestAJoinThatMayCommitIsNotRefusedForItsRetiredKey` | |
| Clients redial a gateway that stalls across a drain | `TestAFeedThatADrainsMediaOvertookCostsNoConnection` | |
| A gateway in half of a large fleet misjudges a partition | `TestAGatewayInALargeMinorityIsNotMisledByItsSample` (new) | |
| Proxies with default settings add delays | `TestABalancerThatKeepsPickingASilentGatewayCostsUnderTwoSeconds`, `TestGatewaysRestartInTurnBehindNginxWithItsDefaults` | |
| Firefox returns late from an outage | "is back as soon with its six connections to a server" in `sdk/js/src/session.test.ts` | |
| Firefox behind many TURN servers recovers slowly | | It needs Firefox and TURN servers, and its cause is not known |
| An old SDK needs a new handshake after a crash | `TestABrowserWhoseClockStoppedIsHeardAfterAnUnmuteJustBeforeACrash` | |
| A player goes dark when its relay crashes | | It depends on a real player's pace: [relays](../relay.md) |
| A frozen relay holds a crashed one's share of their port | | It needs real processes and the kernel's shared ports: [frozen relays](../frozen-processes.md) |
| A stream is lost with its worker and every relay | | It needs real processes of workers and relays |
| A WHIP or WHEP session ends | `TestAPlayerKeepsItsSessionThroughANewLineageOfTheStore` (new) | A move in the handshake and an ICE restart need a real client |
| A new relay can pass on a replaced worker's packets | `TestARelayThatTheSuccessorCannotReachShutsTheOldOwnerOut` (new) | |
| A client does not return from a relay | | It needs a real client whose UDP is blocked and then let through |
| A busy relay gave gaps once | | It was seen once, in `scenarios/bench/relay-cost.yaml` |
| A gateway's crash in a negotiation is a rejoin | | It needs a real browser and a race: [2515](2514-two-costs-of-a-gateways-crash.md) |
| Firefox 140 can miss a reliable packet at a gateway's crash | `TestACrashDuringARetransmissionCostsUsrsctpNoPacket` | |
| LiveKit's Go SDK misses packets at a gateway's crash | | That SDK cannot say what it has had |
| LiveKit's Go SDK is slow to leave a frozen gateway | | It needs that SDK and 35 s. `TestMeasureEachProcessFailing` measures the remedy |
| A recorder that cannot store loses what it holds | | It needs a process to die with what only its memory holds |
| A recording is never finished | | No command joins the parts, so a test has nothing to call: [recording](../recording.md) |
| A lost screen or voice is not listed as a hole | `TestAScreenOfWhichNoPacketEverComesIsAHole` (new) | |
| A track's file repeats a few pictures | `TestFramesThatTwoPartsHaveAreInTheFileOnce` | |
| A drain can cost a handshake | `TestKeysOutlastAnyNumberOfDrainsAfterANewLineage` (new) | The case of an unfinished upgrade has none yet |
| A packet that is late across a drain is lost | `TestAudioThatIsHeldUpAcrossADrainIsHeardWithoutRedundancy`, `TestAudioThatIsHeldUpFor400msAcrossADrainIsStillHeard` | |

The new tests of the relay and the recorder drive the part that decides, which today lacks the fact that it would need. A fix must bring that fact from elsewhere, so it will have to extend their set-up.

## Marked tests without an entry

Each shows a limit of the design, which the manual states elsewhere.

| Test | Stated in |
| --- | --- |
| `TestAnOwnerThatNoServerCanReachStops` | The [promises](../../docs/promises.md): people who are cut off with their owner go on hearing each other |
| `TestAStreamThatBeganJustBeforeACrashIsNotPlayedAgain` | [Replays toward a worker](../../docs/promises.md#replays-toward-a-worker) |
| `TestUpgradeImportsNoDamageThatMostCopiesShare` | The promises: the first release stored no checksums |
| `TestAGatewayWithAMistypedStoreIsNeverReady` | The [limits](../../docs/limits.md): it looks like an outage |

## The rules of encryption

We took eleven rules out of the room and the forwarder, one at a time, and ran the tests of that package. Five were noticed, and six were not.
`TestEncryptionThatNobodyCouldReadIsRefused` now notices three of those: an unknown kind, encrypted H.264, and a subscriber without encryption.
`TestAnEncryptedTalkerIsSentOnlyToThoseWhoCanDecrypt` notices the two that keep ciphertext out of talker slots.
The last makes an encrypted picture a hole in a programme. `TestEncryptedTracksAreLeftOutOfARecordingAndBarANewOne` asserts that on real processes, and we did not run it without the rule.
