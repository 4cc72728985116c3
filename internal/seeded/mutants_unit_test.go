//go:build mutants

package seeded

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/mutate"
)

// unitMutants leave out rules that no schedule can reach, such as those between cores. Each fails a test of a package under internal.
var unitMutants = []struct {
	rule, pkg, test string
	edits           edits
}{
	{"a node's own disk counts only if the store has the same entries", "store", "TestANodeKeepsNoRoomFromALineageThatWasLost", edits{mutate.True("head-start-term")}},
	{"a follower's clock is set back", "store", "TestAFollowersDriftIsNoLeapWhenItLeads", edits{mutate.Skip("follower-set-back")}},
	{"a server's clock is set back", "store", "TestAServerWhoseClockHasGainedIsSetBack", edits{mutate.Skip("server-set-back")}},
	{"a partition's packets leave within its turn", "media/plane", "TestAPartitionsPacketsLeaveBeforeAnotherLoopCanTakeIt", edits{mutate.Skip("flush-before-release")}},
	{"a partition has one turn at a time", "media/plane", "TestCamerasThatComeOnLateAreServedByAllCores", edits{mutate.Statement("one-turn-at-a-time", "first = true")}},
	{"a partition is its owner's until it starts", "media/plane", "TestNoLoopTakesAPartitionThatItsOwnerStillHas", edits{mutate.Skip("owners-turn")}},
	{"a partition that waits gets another loop", "media/plane", "TestCamerasThatComeOnLateAreServedByAllCores", edits{mutate.False("recruit")}},
	{"a stall empties the sockets", "media/plane", "TestNoCoreSendsAfterAStallUntilItHearsFromAClient", edits{mutate.Skip("stalled-socket")}},
	{"a stall empties the inboxes", "media/plane", "TestNoCoreSendsAfterAStallUntilItHearsFromAClient", edits{mutate.Value("stalled-inbox", "part.closed")}},

	// Evidence that a log has gone back.
	{"a later generation is a loss", "store", "TestASecondRestoreFromALongerLogRecallsTheRoomsMadeInBetween", edits{mutate.Value("later-generation", "false")}},
	{"an outdated leader serves nobody", "store", "TestAWorkerStopsNodesThatHaveAllReturnedToStaleMarks", edits{mutate.Value("outdated-serves-nobody", "false")}},
	{"nodes hear witnesses before they compare", "store", "TestAServersLaterLineageIsHeardBeforeAComparison", edits{mutate.Skip("hello-witnesses")}},
	{"a run heeds a peer's later lineage", "store/member", "TestAPeerStopsARunThatStaleMarksHaveBegun", edits{mutate.Value("heed-peers", "laterEra")}},
	{"a node follows no earlier lineage", "store/member", "TestANodeFollowsNoLeaderOfAnEarlierLineage", edits{mutate.Value("follow-no-earlier-lineage", "false")}},
	{"a lineage is named above every witness's", "store/member", "TestAWitnessOfAFastClockCausesOneComparison", edits{mutate.Skip("name-above-witnesses")}},
	{"a standby replaces no owner that has answered", "store/lead", "TestAStandbyIsAskedOnlyIfNoOwnerOfItsEpochHasAnswered", edits{mutate.Value("owner-before-standby", "false")}},
	{"a mark waits for space", "store/member", "TestAFullDiskCostsNoMarkWhileANodeIsDown", edits{mutate.Value("mark-awaits-space", "mayWrite()")}},
	{"a full disk leaves the mark", "store/member", "TestAFullDiskCostsNoMarkWhileANodeIsDown", edits{mutate.True("full-disk-keeps-mark")}},
	{"a worker that cannot follow starts no roll call", "store", "TestAShardThatIsFoundedInTheWrongPlaceCallsTheRollOnceThatIsCorrected", edits{mutate.Value("roll-awaits-list", "false")}},

	{"a gateway acknowledges only what has committed", "livekit/rtc", "TestACrashInAStoreOutageLosesNoPacket", edits{mutate.Statement("withhold-sack", "c.safe = true")}},
	{"an earlier association's marks are passed over", "livekit/rtc", "TestPacketsThatARestartLostAreRepeatedAtAnotherGateway", edits{mutate.True("marks-since-restart")}},
	{"a packet that new keys have cost is a rejoin", "livekit/rtc", "TestAPacketThatARestartLostForGoodIsARejoin", edits{mutate.False("gap-after-restart")}},
	{"a token's position is before her notes", "livekit/rtc", "TestACrashLosesNoPacketOfWhichOnlyTheStartHasCome", edits{mutate.Statement("notes-position", "state.Connections[0].Resume.Position = state.Delivered")}},
	{"a successor outranks what its feed has shown", "livekit/rtc", "TestASuccessorOutranksAPredecessorWhoseRequestCommitsLate", edits{mutate.Skip("outrank-feed")}},

	{"an added slot without an SSRC gets no block", "media/index", "TestAddedSlotsThatFindNoSSRCSendNothing", edits{mutate.False("no-block-without-ssrc")}},
	{"a drain brings the time of a new stream", "media", "TestANewStreamOfRepairsKeepsItsTimeThroughADrain", edits{mutate.False("export-time")}},
	{"a drain hands over what a pacer holds", "media", "TestADrainSkipsNothingThatAThinLinkStillAwaits", edits{mutate.False("give-backlog")}},
	{"a slot that rolls at a crash waits for its client", "media", "TestSlotsThatChangeSSRCAtACrashWaitForALateRoute", edits{mutate.Skip("roll-awaits-confirm")}},
	{"an unsignalled client keeps its SSRCs", "media", "TestAnUnsignalledClientGetsOnlyTheSSRCsOfItsAnswerThroughTwentyCrashes", edits{mutate.Skip("fixed-ssrcs")}},
	{"a slot that the answer lacks is not probed", "media", "TestAnUnsignalledClientGetsOnlyTheSSRCsOfItsAnswerThroughTwentyCrashes", edits{mutate.Skip("unused-slots")}},
	{"a player that is out of reach is given up", "media", "TestAnUnsignalledViewerWhoHasMissedTooManyJumpsChangesSSRC", edits{mutate.True("stranded")}},
	{"media waits for a passive client's keys", "media/plane", "TestAPassiveClientIsCalledAndItsFirstKeyframeWaitsForItsKeys", edits{mutate.Skip("early-media")}},
	{"a drain takes a handshake along", "media/plane", "TestASuccessorLogsTheKeysOfAHandshakeOnlyIfItsLogLacksThem", edits{mutate.Skip("handshake-moves")}},
	{"a handshake's keys are logged once", "media/plane", "TestASuccessorLogsTheKeysOfAHandshakeOnlyIfItsLogLacksThem", edits{mutate.False("keys-logged-once")}},
	{"a report takes no index of a rotated control slot", "media", "TestAPlayersSenderReportsComeAloneAndNeverShareAnIndex", edits{mutate.Value("report-index", "s.unused")}},

	{"a worker that is short of memory refuses bulk", "gateway", "TestAWorkerThatIsShortOfMemoryRefusesHeavySenders", edits{mutate.False("worker-memory")}},

	// Distance between servers.
	{"a candidate waits for distant votes", "store", "TestDistantNodesBecomeReadyAndReplaceALeader", edits{mutate.Value("election-distance", "1")}},
	{"a node waits for distant peers", "store", "TestDistantNodesBecomeReadyAndReplaceALeader", edits{mutate.Value("peer-distance", "0 * ($)")}},
	{"a leader waits for distant answers", "store", "TestARoundTripThatLeapsMakesChangesSlowAndIsNoOutage", edits{mutate.False("excuse-followers")}},
	{"a slow leader says that it has a quorum", "store", "TestARoundTripThatLeapsMakesChangesSlowAndIsNoOutage", edits{mutate.Skip("state-for-heartbeat")}},
	{"of two requests that cross, one wins", "store", "TestAnElectionAcrossRegionsTakesOneRound", edits{mutate.False("crossed-votes")}},
	{"a distant suspect has time to answer", "health", "TestADistantWorkerHasTimeToAnswerAfterAShortStall", edits{mutate.Value("probe-distance", "0 * ($)")}},
	{"a suspect's heartbeat is due", "health", "TestADeadWorkerStaysLostOnceItsObserversHaveForgottenIt", edits{mutate.Skip("suspect-is-due")}},
	{"a distant newcomer has time for its first heartbeat", "health", "TestADistantNewcomerHasTimeForItsFirstHeartbeat", edits{mutate.Value("newcomer-distance", "$1")}},
	{"one observer's word makes a heartbeat due", "health", "TestAWorkerThatDiesWithItsObserversIsLostInTime", edits{mutate.False("missed-is-due")}},
	{"a new leader asks every worker", "health", "TestAWorkerThatDiesWithItsObserversIsLostInTime", edits{mutate.False("new-leader-asks")}},
	{"only a silent leader is replaced in a hurry", "store", "TestAHurriedElectionReplacesOnlyASilentLeader", edits{mutate.True("hurry-needs-silence")}},
	{"a transfer outlasts a slow commit", "store", "TestASlowLeaderHandsOverAtTheFirstTry", edits{mutate.Skip("keep-transferring")}},
	{"a starved node stands last", "store", "TestAStarvedNodeDoesNotSucceedACrashedLeader", edits{mutate.False("starved-stands-last")}},

	// Restores.
	{"a log goes on only with a proof that its branch is the present one", "store/member", "TestRandomSchedulesOfRestores", edits{mutate.False("rival-branch")}},
	{"branches are neither ranked by chance nor trusted", "store/member", "TestRandomSchedulesOfRestores", edits{mutate.False("rival-branch"), mutate.False("history-follows-clock")}},
	{"the later branch ranks higher", "store/member", "TestRandomSchedulesOfRestores", edits{mutate.False("history-follows-clock")}},
	{"a later era needs that proof too", "store/member", "TestRandomSchedulesOfRestores", edits{mutate.False("rival-era")}},
	{"a log of another branch is set aside", "store/member", "TestMostDisksOfAnAbandonedBranchDestroyNoOther", edits{mutate.False("set-aside")}},
	{"so is one that goes on past a comparison", "store/member", "TestANodeThatWasRuledGoneKeepsWhatOnlyItHas", edits{mutate.True("aside-tail")}},
	{"a mark proves only a disk that has all of it", "store/member", "TestAMarkProvesOnlyADiskThatHasAllOfIt", edits{mutate.True("mark-proves")}},
	{"a node leaves a receipt or a mark", "store/member", "TestANodeThatLeavesAReceiptLeavesNoMark", edits{mutate.Skip("receipt-erases-mark")}},
	{"an abandoned era stops no quorum", "store/member", "TestRandomSchedulesOfRestores", edits{mutate.True("abandoned-era")}},
	{"a leader logs the disks that its list lacks", "store/member", "TestALeaderLogsTheDisksThatItsListLacks", edits{mutate.Skip("record-disks")}},
	{"an added shard waits for every server's settings", "e2e", "TestAShardThatGoesBackWithItsServersMakesNoRoom", edits{mutate.False("settings-list-it")}},
	{"a gateway that starts asks a pending shard first", "e2e", "TestAShardThatGoesBackWithItsServersMakesNoRoom", edits{mutate.False("hear-pending-shards")}},
	{"a restored shard's old copy is not listed", "gateway", "TestASavedRoomThatTwoShardsHaveIsListedOnce", edits{mutate.False("listed-once")}},
	{"a restore spares newer settings", "store/lead", "TestAShardThatKeptItsDisksTakesOnlySettingsThatAreNewerThanItsOwn", edits{mutate.False("restore-spares-newer")}},
	{"a restore spares a room that was deleted after the loss", "../cmd/lantern", "TestRunbookRestoreFromABackup", edits{mutate.False("restore-spares-deleted")}},
	{"a restore brings back only what was lost", "store/lead", "TestAShardThatKeptItsDisksTakesOnlySettingsThatAreNewerThanItsOwn", edits{mutate.False("restore-needs-loss")}},
	{"a restore spares a later readmission", "room", "TestTheLaterOfARemovalAndAReadmissionWins", edits{mutate.False("restore-spares-readmitted")}},
	{"a server tells of an upgrade that it hears of late", "../cmd/lantern", "TestAShardThatIsFoundedAgainAfterAPowerCutTakesAnothersVersion", edits{mutate.Skip("late-upgrading")}},

	// DTLS that ends in a gateway.
	{"a gateway's keys are logged once", "seeded", "TestAGatewaysKeysAreLoggedOnce", edits{mutate.Value("gateway-keys-once", "true")}},
	{"a gateway that has lost a call is hung up on", "seeded", "TestAGatewayThatHasLostACallChangesNothing", edits{mutate.False("outranked-leave")}},
	{"each of a message's recipients finds it again", "seeded", "TestAMessageReachesEachOfItsRecipientsAndNobodyElse", edits{mutate.Skip("index-recipients")}},
	{"only a track's viewers subscribe to it", "seeded", "TestATrackIsKeptFromThoseWhomItsPublisherDoesNotList", edits{mutate.False("viewers-only")}},
	{"a restriction clears the others' slots", "seeded", "TestATrackIsKeptFromThoseWhomItsPublisherDoesNotList", edits{mutate.False("clear-viewers")}},
	{"a move waits for the mover's gateway", "seeded", "TestAMoveWaitsForTheMoversGatewayButNotForEver", edits{mutate.False("flush-movers")}},
	{"only a tethered transport takes a gateway's keys", "seeded", "TestAGatewaysKeysAreLoggedOnce", edits{mutate.False("gateway-keys-only")}},
	{"a second connection follows its participant", "seeded", "TestASecondConnectionFollowsItsParticipantWithoutItsGateway", edits{mutate.False("receivers-follow")}},
	{"a slot that a client does not know is not probed", "media", "TestAGatewayDTLSClientIsSentNothingOnIdleSlotsAfterACrash", edits{mutate.False("idle-slots-unknown")}},
	{"a session ends without the gateway that has its DTLS", "seeded", "TestAGatewayDTLSSessionEndsSoonAfterItsGateway", edits{mutate.False("tether")}},

	// Moves to another room.
	{"a moderator moves people only where her token says", "seeded", "TestAModeratorMovesPeopleOnlyWhereHerTokenSays", edits{mutate.False("move-targets")}},
	{"a client that cannot follow is not moved", "seeded", "TestAMoveIsSafeToRepeat", edits{mutate.True("move-followers")}},
	{"a resume gets the transfer token", "seeded", "TestATransferTokenWaitsThroughHandoffsAndTheMeetingsEnd", edits{mutate.Skip("pass-at-resume")}},
	{"a transfer token keeps the log", "seeded", "TestATransferTokenWaitsThroughHandoffsAndTheMeetingsEnd", edits{mutate.False("pass-keeps-log")}},
	{"a transfer token needs its invitation", "seeded", "TestATransferTokenStartsNoEndedBreakoutThatNoInquiryHasReached", edits{mutate.True("invitation")}},
	{"a transfer token lifts no denial of the room's own", "seeded", "TestARoomsOwnDenialsHoldOnTopOfATransferToken", edits{mutate.False("own-denials")}},
	{"a transfer token undoes no decision from while she was away", "seeded", "TestAClassCanLiftItsMuteWhileSheIsInABreakout", edits{mutate.False("decided-while-away")}},
	{"a transfer token sheds no attribute override of the room's own", "seeded", "TestAReloadInABreakoutShedsNoAttributeThatTheClassSet", edits{mutate.False("own-rulings")}},
	{"a move that is shed asks no other room", "seeded", "TestAnOwnerThatCannotKeepUpShedsMovesAndWhatWaitsBehindThem", edits{mutate.True("shed-moves")}},
	{"a request that is held stays shed", "seeded", "TestAnOwnerThatCannotKeepUpShedsMovesAndWhatWaitsBehindThem", edits{mutate.Statement("shed-held", "r.storeHint, r.shed = false, false")}},
	{"a transfer token lapses", "seeded", "TestATransferTokenLastsAsLongAsItsRoomsLogsSay", edits{mutate.False("pass-lapses")}},
	{"an unverified repeat's refusal is logged", "seeded", "TestAnUnverifiedRepeatsRefusalOutlastsItsOwner", edits{mutate.False("log-unverified")}},
	{"a successor finishes a move", "room", "TestASuccessorOwesTheRestOfAMove", edits{mutate.Value("finish-moves", "nil")}},

	// Witnesses.
	{"the witnesses of a lost zone are pooled", "placement", "TestALostZoneIsConfirmedThoughItTakesWitnessesAlong", edits{mutate.Value("pooled-witnesses", "false")}},
	{"all gateways are asked about a disputed worker", "placement", "TestWorkersThatMostGatewaysCannotReachAreFailedInTime", edits{mutate.False("inquiries")}},
	{"a gateway without the store takes a larger sample", "gateway", "TestAGatewayInAMinorityIsNotMisledByItsSample", edits{mutate.Skip("roll-call")}},

	// Planned moves and standbys.
	{"planned moves pause at a takeover", "placement", "TestADrainWaitsUntilATakeoverIsOver", edits{mutate.Value("storm-wait", "0 * $")}},
	{"they pause for longer when a zone is lost", "placement", "TestADrainWaitsUntilATakeoverIsOver", edits{mutate.Skip("long-storm")}},
	{"a deadline cuts that pause short", "placement", "TestADeadlineIsMetThoughAZoneIsLost", edits{mutate.Value("storm-wait", "max($, 5*time.Second)")}},
	{"a drain waits for people whose gateway is silent", "placement", "TestADrainToANewStandbyWaitsWhileAGatewayIsSilent", edits{mutate.Value("untold-wait", "$ && false")}},
	{"a hot worker's rooms get standbys slowly", "placement", "TestAHotWorkersRoomsGetNewStandbysSlowly", edits{mutate.False("hot-standbys")}},
	{"no room moves between starved workers", "placement", "TestNoRoomMovesFromOneStarvedWorkerToAnother", edits{mutate.False("starved-refuge")}},
	{"a starved standby is passed over", "placement", "TestNoRoomMovesFromOneStarvedWorkerToAnother", edits{mutate.True("standby-accepts")}},
	{"a starved fleet's silences are stalls", "placement", "TestWorkersThatAreAllStarvedOutlastTheirStalls", edits{mutate.False("starved-fleet")}},
	{"a drain names the next standby", "placement", "TestARoomIsNeverWithoutAStandbyInAnotherZoneAfterADrain", edits{mutate.Skip("standby-with-claim")}},
	{"it does so no sooner than its claim", "store/lead", "TestADrainsClaimBringsTheNextStandby", edits{mutate.False("standby-until-claim")}},
	{"the second standby takes over", "placement", "TestAZoneThatIsLostAtAnyMomentOfADrainSendsEveryRoomToAWorkerWithPairs", edits{mutate.Skip("second-takes-over")}},
	{"it does while the first is new", "placement", "TestATakeoverAvoidsAStandbyThatClientsHaveOnlyJustBeenToldOf", edits{mutate.False("second-preferred")}},
	{"it moves up at a claim", "placement", "TestARoomHasAStandbySoonAfterATakeover", edits{mutate.Skip("promote-second")}},
	{"a move keeps one standby", "placement", "TestStandbysThatDrainTogetherAreReplacedOneAtATime", edits{mutate.False("keep-a-standby")}},
	{"a new leader knows second standbys", "store/lead", "TestANewLeaderKnowsTheFormerStandby", edits{mutate.Skip("recall-second")}},
	{"a standby that drains takes over", "placement", "TestACrashGoesToAStandbyThatHasJustBegunToDrain", edits{mutate.False("draining-standby")}},
	{"a small fleet is slow to quarantine", "placement", "TestUnluckyRoomsNeverWait", edits{mutate.Skip("small-fleet-bias")}},

	// Relays.
	{"a drain's successor waits for the relay", "media/plane", "TestADrainsSuccessorKeepsItsPacketsUntilARelayAnswers", edits{mutate.False("keep-for-relay")}},
	{"only fresh media moves a relayed client", "media/plane", "TestACheckMovesARelayedClientOnlyUntilItHasSentMedia", edits{mutate.True("fresh-address")}},

	// Resuming media.
	{"only a client that can resend safely is asked", "media", "TestNothingIsRetransmittedFromAClientThatDoesNotResume", edits{mutate.Value("fetch-only-if-safe", "true")}},
	{"video is asked for again only where that reuses no index", "media", "TestAPublisherThatWouldReuseAnIndexIsAskedForNoVideo", edits{mutate.Value("nack-only-if-safe", "true")}},
	{"logged picture ids serve one crash", "media", "TestLoggedNumbersServeOnlyOneCrash", edits{mutate.True("mapping-serves-once")}},
	{"only an open track is fetched", "media", "TestOnlyWhatWasAskedForIsTakenFromBeforeATakeover", edits{mutate.False("fetch-only-if-open")}},
	{"nothing older than the request is taken", "media", "TestOnlyWhatWasAskedForIsTakenFromBeforeATakeover", edits{mutate.Value("fetch-span", "true")}},
	{"only a resumed slot takes what is fetched", "media", "TestAClientThatDoesNotResumeIsSentNothingTwice", edits{mutate.False("fetched-only-if-resumed")}},
	{"a slot plays no instant twice after a crash", "media", "TestAfterACrashAViewerReachesALateLayerAndIsShownNoInstantTwice", edits{mutate.False("entry-is-later")}},
	{"no slot starts on what an earlier owner has shown", "media", "TestNoViewerStartsOnAKeyframeWhoseInstantACutOffOwnerHasShown", edits{mutate.Value("entry-is-news", "p.retransmitted")}},
	{"a newcomer is not resumed", "media", "TestANewcomerIsSentNothingFromBeforeSheCame", edits{mutate.False("resume-only-if-entitled")}},
	{"a mute ends what may be fetched", "room", "TestAMuteOrALostGrantEndsWhatMayBeResumed", edits{mutate.False("mute-shuts-fetch")}},
	{"a lost grant ends what may be resumed", "room", "TestAMuteOrALostGrantEndsWhatMayBeResumed", edits{mutate.True("grant-ends-resuming")}},
	{"resumed sound is heard once", "../client", "TestResumedSoundIsHeardOnce", edits{mutate.False("hear-once")}},
	{"resumed video must follow on", "../client", "TestResumedVideoIsPlayedOnlyIfItFollowsOn", edits{mutate.False("resumed-follows")}},

	// Parity.
	{"parity takes an index of its own", "media", "TestOnlyADistantLossyViewerGetsParity", edits{mutate.Skip("inserted-index")}},
	{"a publisher's parity takes an index of its own", "../client", "TestACamerasParityUsesNoIndexTwice", edits{mutate.Statement("uplink-parity-index", "$; e.media.index--")}},
	{"a request for parity is answered under a fresh index", "media", "TestRepairsFindTheirPacketsAmongParityAcrossADrain", edits{mutate.Value("parity-excuse-stream", "s.indexes.Media()")}},
	{"parity leaves the indexes that an outage needs", "media", "TestParityTakesNoIndexesThatAStoreOutageWillNeed", edits{mutate.True("parity-leaves-indexes")}},
	{"parity goes between frames", "media", "TestOnlyADistantLossyViewerGetsParity", edits{mutate.False("parity-between-frames")}},
	{"parity brings nothing back from a mute", "media", "TestParityBringsNothingBackFromAMute", edits{mutate.False("repair-within-run")}},
	{"parity brings back no packet of an older epoch", "../client", "TestANewEpochsParityBringsNoOlderPacketBack", edits{mutate.False("parity-of-one-epoch")}},
	{"a late route takes no SSRC back", "../client", "TestALateRouteTakesNoSSRCOutOfTheNextResume", edits{mutate.Value("ssrc-only-rises", "ssrc == s.newest")}},

	// The silence gate.
	{"a voice opens the gate at once", "media", "TestAMicrophoneThatHoldsOnlyNoiseIsNotForwardedAndLosesNoSyllable", edits{mutate.Statement("voice-opens-gate", "if g.Open($2) || $2%(100*time.Millisecond) == 0 { $ }")}},
	{"a whisper is a voice", "media", "TestAMicrophoneThatHoldsOnlyNoiseIsNotForwardedAndLosesNoSyllable", edits{mutate.Value("least-voice", "speech")}},
	{"the gate stays open after a word", "media", "TestAMicrophoneThatHoldsOnlyNoiseIsNotForwardedAndLosesNoSyllable", edits{mutate.Value("gate-lingers", "$1 == g.voiced")}},
	{"a successor's gate starts open", "media", "TestAWhisperThatACrashInterruptsGoesOn", edits{mutate.Statement("gate-starts-open", "$; g.lastNoise = span{loudness, loudness}")}},
	{"a recorder gets the noise too", "media", "TestAMicrophoneThatHoldsOnlyNoiseIsNotForwardedAndLosesNoSyllable", edits{mutate.True("noise-only-for-livekit")}},
	{"silence leaves no hole in the numbers", "media", "TestAShortSilenceLeavesNoHoleThatLooksLikeALoss", edits{mutate.False("silence-is-no-loss")}},
}

func TestEachRuleIsNeededInItsPackage(t *testing.T) {
	source := markedSource(t)
	for _, m := range unitMutants {
		t.Run(m.rule, func(t *testing.T) {
			t.Parallel()
			overlay, err := source.Overlay(t.TempDir(), m.edits)
			if err != nil {
				t.Fatal(err)
			}
			// Some tests draw their timeouts at random, as Raft does, and so catch a mutant only in most runs.
			test := exec.Command("go", "test", "-count=3", "-failfast", "-vet=off", quickLinker, "-run=^"+m.test+"$", "../"+m.pkg)
			test.Env = append(test.Environ(), "GOFLAGS=-buildvcs=false -overlay="+overlay) // The test may build servers too.
			out, _ := test.CombinedOutput()                                                // It is meant to fail.
			if !strings.Contains(string(out), "--- FAIL: "+m.test) && !strings.Contains(string(out), "panic: ") {
				t.Fatalf("%s should fail:\n%s", m.test, out)
			}
			t.Logf("%.400s", out)
		})
	}
}
