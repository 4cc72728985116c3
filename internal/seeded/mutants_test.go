//go:build mutants

package seeded

import (
	"flag"
	"fmt"
	"os/exec"
	"path"
	"path/filepath"
	"reflect"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/mutate"
)

var mutantSeeds = flag.Int("mutant-seeds", 0, "also count in how many of this many random schedules each mutant fails")

// mutant is the product with one rule left out, the schedule that shows why the rule is there,
// and the promises that the schedule then finds broken. Package mutate says how to write the edits.
type mutant struct {
	rule     string
	schedule func(*testing.T)
	breaks   string
	edits    edits
}

type edits = []mutate.Edit

var mutants = []mutant{
	// Added shards.
	{"a saved room stays in its shard", TestRandomSchedulesOfAddedShards, "P1", edits{mutate.False("saved-stays")}},
	{"an added shard needs a clearance", TestRandomSchedulesOfAddedShards, "P1|P3", edits{mutate.False("needs-clearance")}},
	{"every earlier shard must clear a name", TestRandomSchedulesOfAddedShards, "P1|P3", edits{mutate.False("every-shard-clears")}},
	{"a shard with another list clears nothing", TestRandomSchedulesOfAddedShards, "P1|P3", edits{mutate.Skip("same-list")}},
	{"a name takes its epochs along", TestRandomSchedulesOfAddedShards, "P3", edits{mutate.Skip("cleared-floor")}},
	{"a shard whose list is behind makes no room", TestAShardThatGoesBackToAnEarlierListMakesNoRoom, "P1", edits{mutate.False("list-behind")}},

	// Cells.
	{"lenders count for nothing", TestAJamStaysInItsCell, "P6", edits{mutate.False("lenders-apart")}},
	{"visitors have no say on links", TestAJamStaysInItsCell, "P6", edits{mutate.True("visitors-have-no-say")}},
	{"visitors stand in for lost gateways", TestVisitorsConfirmTheLossOfAWholeCell, "P6", edits{mutate.False("visitors-stand-in")}},
	{"a cell borrows what it has lost", TestACellThatLosesAllItsWorkersSpreadsItsRoomsOverTwoOthers, "P6", edits{mutate.False("borrow-when-short")}},
	{"a returning worker takes its own cell's load along", TestWorkersAreReturnedToLendersAtTheTargetLoad, "cells", edits{mutate.Value("load-of-the-chosen", "false")}},
	{"borrowed workers are returned", TestBorrowedWorkersAreReturnedByTheNextLeader, "cells", edits{mutate.False("return-loans")}},

	// The log.
	{"the store refuses an old epoch", TestAZombieThatNobodyCanTellCommitsNothing, "P1|P2", edits{mutate.True("held-epoch"), mutate.True("held-owner")}},
	{"a repeated append is skipped", TestLeadersFallWithCommitsInFlight, "P1", edits{mutate.Zero("known-entries")}},
	{"nothing is told before it commits", TestAnOwnerDiesWithChangesUncommitted, "P1", edits{mutate.Statement("flush", "$; ${apply-committed}(1 << 63)")}},
	{"appends are sent again to a new leader", TestLeadersFallWithCommitsInFlight, "P1|P6", edits{mutate.Skip("resend-appends")}},
	{"a Sync repairs a lost Assign", TestAnAssignIsLostWithItsLeader, "P6", edits{syncOnlyNewRooms}},
	{"a counter takes effect once", TestRepliesAreLost, "P1", edits{mutate.True("counter-once")}},
	{"a join takes effect once", TestAJoinCommitsAndItsOwnerDies, "P1", edits{mutate.False("join-once"), mutate.Zero("join-time")}},
	{"a join that was passed on is never refused", TestARetriedJoinOvertakesItsFirstAttempt, "P1", edits{mutate.True("retried-join"), mutate.True("repeated-refusal"), mutate.Zero("join-time")}},
	{"an owner stands by its refusals", TestARetriedChangeOvertakesItsFirstAttempt, "P1", edits{mutate.True("refusals-stand")}},
	{"a call with its DTLS in a gateway waits for one to run", TestAGatewayDTLSSessionWaitsWhileThereIsNoGateway, "expectation", edits{mutate.False("await-gateways")}},
	{"changes are refused in an outage", TestARetryIsRefusedInAnOutage, "P7", edits{mutate.Value("change-in-outage", "${no-backlog}")}},
	{"timeouts stop in an outage", TestTimeoutsStopInAnOutage, "P1", edits{mutate.True("timeouts-stop")}},
	{"history outlives a snapshot", TestAClientIsAwayAcrossASnapshotAndACrash, "P2", edits{mutate.Value("keep-history", "$1 + 1")}},
	{"a resume brings an idle feed up to date", TestAnIdleClientIsBrieflyAwayAtEverySnapshot, "P2", edits{mutate.False("idle-feed")}},
	{"a worker starts an epoch once", TestAWorkerIsAssignedAnEpochThatItHasRun, "P4", edits{mutate.False("epoch-once")}},
	{"ceilings freeze in a new lineage", TestAnOwnerLeavesTheBlocksOfASuccessorThatTheStoreMayHaveLost, "P4", edits{mutate.False("frozen-ceilings")}},
	{"a drain keeps them frozen", TestADrainHandsFrozenCeilingsOn, "P4", edits{mutate.False("import-frozen")}},
	{"a drain's claim tells of its history", TestAnOwnerLearnsOfALineageFromItsSuccessor, "P4", edits{mutate.Skip("drain-history")}},
	{"a new lineage skips ranges", TestADrainHandsFrozenCeilingsOn, "P4", edits{mutate.Value("skip-ranges", "min($1, $)")}},
	{"a drain hands on the rest of its range", TestADrainAfterRestartsOfMostStoreNodesNeedsNoHandshake, "P6|P7", edits{mutate.False("import-range")}},
	{"a successor rotates from before a skip", TestASuccessorLeavesTheBlocksAndSSRCsOfOneThatTheStoreMayHaveLost, "P4", edits{mutate.False("rotate-after-skip")}},
	{"keys commit before the handshake ends", TestAnOwnerDiesBeforeItsKeysCommit, "P1", edits{mutate.Value("keys-commit", "func(f func()) { f() }")}},
	{"a stream's name commits before it is reported on", TestAnOwnerDiesBeforeItLogsAStreamsName, "P6", edits{mutate.True("name-committed")}},

	// Versions.
	{"a shard's clock is not the time of day", TestRandomSchedulesOfWrongClocks, "P1", edits{mutate.Value("agreed-skew", "0")}},
	{"one gateway's clock is not the time of day", TestRandomSchedulesOfWrongClocks, "P1", edits{mutate.Value("agreed-skew", "gatewaysUs")}},
	{"one worker's clock is not the time of day", TestRandomSchedulesOfWrongClocks, "P1", edits{mutate.Value("agreed-skew", "r.host.Wall().UnixMicro() - r.clock().Microseconds()")}},
	{"a command says what time it is", TestARemovalGoesByWallTimeBeforeAnybodyHasJoined, "expectation", edits{mutate.False("command-skew")}},
	{"an old log rises when it is loaded", TestAnOldRoomRisesWhenItIsLoadedAndItsRemovalsGetTheirDay, "expectation", edits{mutate.True("raise-version")}},
	{"a room waits for the upgrade to be finished", TestARoomKeepsThePreviousVersionUntilTheUpgradeIsFinished, "expectation", edits{mutate.Value("room-version", "max($, 6)")}},
	{"an old client is not told to join again", TestRandomSchedulesOfMeetings, "P1", edits{mutate.False("old-client")}},

	// Meetings and presence.
	{"a command stays in its meeting", TestACommandNeverReachesTheNextMeeting, "expectation", edits{mutate.False("command-meeting")}},
	{"a call stays out of a meeting that began after it", TestACallFromBetweenMeetingsStaysOutOfTheNext, "expectation", edits{mutate.False("boundary-position")}},
	{"a repeat stays out of a meeting that began after its first try", TestACallFromBetweenMeetingsStaysOutOfTheNext, "expectation", edits{mutate.False("boundary-time")}},
	{"a repeat's time counts for more than a stale meeting", TestTheTimeOfAFirstTryCountsForMoreThanAStaleMeetingID, "expectation", edits{mutate.False("time-over-life")}},
	{"a readmit lifts no later removal", TestAReadmitLiftsARemovalFromBeforeItInAnyMeeting, "expectation", edits{mutate.True("later-removal")}},
	{"a repeated join's refusal is logged", TestNoCopyOfAJoinGetsInAfterItsRefusal, "expectation", edits{mutate.False("log-refusal")}},
	{"a 404 is logged", TestAKeysNotFoundHoldsAtAnotherGateway, "expectation", edits{mutate.Statement("log-not-found", "last.Command = 0")}},
	{"the next meeting starts with the saved policy", TestSavedSettingsOutlastEveryFault, "expectation", edits{mutate.Skip("saved-policy")}},
	{"what is set during a meeting is not saved", TestWhatIsSetOnceSomebodyHasComeIsForThatMeetingOnly, "expectation", edits{mutate.False("for-meeting")}},
	{"a bot joins only for its own attempt", TestAJobHasOneBotAtATime, "expectation", edits{mutate.False("stray-bot")}},
	{"a bot is put out before its job moves", TestRandomSchedulesOfBots, "P1", edits{mutate.False("dismiss-bot")}},
	{"a job stays with a bot that is alive", TestAJobHasOneBotAtATime, "expectation", edits{mutate.True("one-holder")}},
	{"a take is for the attempt that was offered", TestAJobHasOneBotAtATime, "expectation", edits{mutate.False("next-attempt")}},
	{"a gateway's word keeps a bot alive", TestAJobHasOneBotAtATime, "expectation", edits{mutate.False("bot-reports")}},
	{"a bot outlasts a frozen gateway", TestABotOutlastsAFrozenGatewayButNotItsOwnSilence, "expectation", edits{mutate.False("frozen-gateway")}},
	{"a bot that timed out has not finished", TestOnlyABotThatWasLostIsReplaced, "expectation", edits{mutate.True("lost-bot-unfinished")}},
	{"an attempt with no bot is given up", TestAJobWhoseBotsNeverJoinFails, "expectation", edits{mutate.False("silent-bot")}},
	{"a bot is no person", TestABotTakesNoSeatAndKeepsNoMeetingGoing, "expectation", edits{mutate.True("bots-are-no-people")}},
	{"jobs end with their meeting", TestAMeetingTakesItsFirstDispatchesOnce, "expectation", edits{mutate.Skip("jobs-end")}},
	{"a meeting takes its first dispatches once", TestAMeetingTakesItsFirstDispatchesOnce, "expectation", edits{mutate.False("first-dispatches-once")}},
	{"the agent with no name comes only in place of those", TestAMeetingTakesItsFirstDispatchesOnce, "expectation", edits{mutate.False("automatic-once")}},
	{"a silent recorder is replaced", TestARecorderThatIsReplacedCanChangeNothing, "expectation", edits{mutate.False("silent-recorder")}},
	{"a track that no recorder has is a hole", TestATrackThatTheRecorderHasNotAskedForIsAHole, "expectation", edits{mutate.True("recorder-lacks")}},
	{"only its holder changes a recording", TestARecorderThatIsReplacedCanChangeNothing, "expectation", edits{mutate.False("recording-holder")}},
	{"a recorder joins only for its own part", TestARecorderIsInTheRoomOnlyWhileEverybodyIsTold, "expectation", edits{mutate.False("stray-recorder")}},
	{"a recorder is put out with its recording", TestARecorderIsInTheRoomOnlyWhileEverybodyIsTold, "expectation", edits{mutate.False("enforce-recordings")}},
	{"a track's recording stops with it", TestALayoutAndATracksRecordingOutlastTheirOwner, "expectation", edits{mutate.False("recording-follows-track")}},
	{"a recording keeps its log until it is over", TestARecordingOutlastsItsMeetingUntilItIsOver, "expectation", edits{mutate.Zero("recording-keeps-log")}},
	{"an empty meeting waits out its timeout", TestAMeetingWaitsOutABreakout, "expectation", edits{mutate.True("empty-timeout")}},
	{"a saved room's log goes on from the last one's timeline", TestRandomSchedulesOfSavedRooms, "P1", edits{mutate.False("inherit-timeline")}},
	{"a repeat lifts no later lock", TestARepeatLiftsNoLockThatCameAfterIt, "expectation", edits{mutate.False("stale-unlock")}},
	{"a creation stays out of a later meeting", TestACreationThatWasHeldUpOpensNoLaterMeeting, "expectation", edits{mutate.False("create-later")}},
	{"a repeated creation yields to later settings", TestARepeatedCreationOpensNoLaterMeeting, "expectation", edits{mutate.Skip("note-configured")}},
	{"saved settings cost space", TestAChangeOfPolicyIsChargedForTheSettingsThatItSaves, "expectation", edits{mutate.Value("saving-costs", "text")}},
	{"a new era keeps saved rooms", TestSavedSettingsOutlastEveryFault, "expectation", edits{mutate.False("era-keeps-saved")}},
	{"a saved room's log knows when the last one went", TestARepeatFromAnEarlierLogIsNotSavedInARoomWithNoTimeline, "expectation", edits{mutate.Zero("idle-since")}},
	{"a full store takes index ceilings", TestCallsGoOnWhileTheStoreIsAllButFull, "P6", edits{mutate.False("essential-write"), mutate.Value("spare-space", "${late-bytes} > 4<<10")}},
	{"late writes do not overfill the store", TestWritesThatWereOnTheirWayDoNotOverfillTheStore, "expectation", edits{mutate.False("spare-space")}},
	{"a final refusal waits for a commit", TestAReplacedOwnerGivesNoFinalAnswer, "expectation", edits{mutate.False("refusal-barrier")}},
	{"an expired join's refusal is logged", TestNoCopyOfAJoinGetsInAfterItsRefusal, "expectation", edits{mutate.Value("log-expired", "nil")}},
	{"a guest whose identity has joined is refused", TestAGuestWhoseIdentityJoinsElsewhereGetsOneAnswer, "expectation", edits{mutate.False("displaced-guest")}},
	{"a repeated join holds the history", TestALateCopyOfAJoinKeepsTheHistoryWithTheSession, "expectation", edits{mutate.False("history-since-join")}},
	{"the next meeting has its own epoch", TestACommandNeverReachesTheNextMeeting, "expectation", edits{mutate.True("meeting-epoch")}},
	{"a resume stays in its meeting", TestAResumeStaysInItsMeeting, "expectation", edits{mutate.False("meeting-over"), mutate.False("resume-meeting")}},
	{"a join from before the horizon starts nothing", TestALateCopyOfAJoinNeverReachesTheNextMeeting, "expectation", edits{mutate.False("join-horizon")}},
	{"a join replaces only an earlier one", TestAnEarlierJoinReplacesNoLaterOne, "expectation", edits{mutate.Zero("join-time")}},
	{"an end lists its stays", TestASuccessorFinishesTheFeedsOfAnEndedMeeting, "expectation", edits{mutate.Skip("list-stays")}},
	{"a slow reader holds the history", TestHistoryIsKeptForASlowReader, "expectation", edits{mutate.Skip("slow-reader")}},
	{"a successor enforces grants", TestASuccessorFinishesALastingMute, "expectation", edits{mutate.Skip("enforce-grants")}},
	{"a grant reaches no earlier message", TestALaterGrantShowsNoEarlierMessage, "expectation", edits{mutate.Skip("grant-position")}},
	{"a removal bars older tokens", TestARemovalHoldsAgainstOlderTokens, "expectation", edits{mutate.Value("token-cutoff", "$2")}},
	{"a feed starts at its join", TestTheNextMeetingInheritsNothingOfTheLast, "expectation", edits{mutate.False("resume-before-join"), mutate.False("feed-start")}},
	{"fresh media is presence", TestMediaIsPresence, "P1", edits{mutate.False("media-presence")}},
	{"the absent hold the history", TestMediaIsPresence, "P2", edits{mutate.Skip("absent-reader")}},
	{"the log says who may have media", TestSomebodyWithoutSignallingKeepsTheirPlaceThroughACrash, "P1", edits{mutate.Skip("log-media-only"), mutate.False("keys-are-presence")}},
	{"the log says who has come back", TestSomebodyWhoWasSilentAndCameBackKeepsTheirPlaceThroughACrash, "P1", edits{mutate.Skip("log-media-only")}},

	// Bugs of the second release, which the random meetings must find by themselves.
	{"no copy of a join enters a later meeting", TestRandomSchedulesOfMeetings, "P1", edits{mutate.False("join-horizon"), mutate.False("outlived-secret")}},
	{"no feed runs into a later meeting", TestRandomSchedulesOfMeetings, "P2", edits{mutate.False("meeting-over"), mutate.False("resume-meeting")}},
	{"a repeated join misses no message", TestRandomSchedulesOfMeetings, "P2", edits{mutate.Statement("missed-messages", "return nil, true")}},
	{"the removed are not invited back", TestRandomSchedulesOfMeetings, "P1", edits{mutate.True("removed-not-invited")}},
	{"no copy of a refused join gets in later", TestRandomSchedulesOfPolicies, "P1", edits{mutate.False("refused-copy")}},
	{"only a real refusal turns earlier joins away", TestRandomSchedules, "P1", edits{mutate.Value("last-refusal", "$5")}},
	{"a rejoin names its last session", TestOnlyASessionThatNothingHasEndedIsContinued, "expectation", edits{mutate.False("previous-stay")}},
	{"an era invites nobody who was removed", TestRandomSchedulesOfEras, "P1", edits{mutate.True("removed-before-era")}},
	{"a rejoin needs its session in the log", TestSomebodyWhomARestoreLostStaysOut, "expectation", edits{mutate.False("stay-lost")}},
	{"a new lineage lifts the floor", TestAGuestWhomARestoreLostWaitsForNoLaterMeeting, "expectation", edits{mutate.False("lift-floor")}},
	{"ids skip at a break", TestIdsThatARestoreLostAreNotGivenOutAgain, "expectation", edits{mutate.Skip("skip-ids")}},
	{"a room whose owner is ahead is claimed again", TestSomebodyWhomARestoredLogHasJoinsAgain, "P3", edits{mutate.False("owner-ahead")}},
	{"only a worker that heard of a loss brings a room back", TestAnOwnerThatSleptThroughItsRoomsEndBringsNothingBack, "expectation", edits{mutate.True("recall-after-loss")}},
	{"a worker that has missed a roll call is not asked again", TestAnOwnerThatMissedOneRollCallReplacesNothingAtTheNext, "expectation", edits{mutate.Value("written-off", "false"), mutate.Value("later-generation", "p.revision > other.revision")}},
	{"a roll call waits for every worker", TestTheLatestOwnerHandsARoomBack, "expectation", edits{mutate.True("hear-all-workers")}},
	{"a lineage has one roll call", TestAnOwnerThatMissesTheRollCallReplacesNothing, "expectation", edits{mutate.Skip("roll-call-once")}},
	{"a room that is handed back gets new keys", TestARoomThatIsHandedBackKeepsItsSavedSettingsAndUsesNoKeyAgain, "expectation", edits{mutate.Skip("recall-breaks")}},
	{"a claim in a new lineage leaps", TestSomebodyWhomARestoredLogHasJoinsAgain, "P3", edits{mutate.Skip("epoch-leap")}},
	{"a drain without its owner's word is a break for feeds", TestADrainFromAnOwnerThatIsAheadOfItsLogContinuesNoFeed, "P2", edits{mutate.Skip("unvouched-drain")}},
	{"only an era recovers a session", TestOnlyANewEraRecoversASession, "expectation", edits{mutate.True("before-era")}},
	{"only a gateway's word recovers a session", TestAMeetingWhoseEndWasLostIsNotTakenUpAgain, "expectation", edits{mutate.True("recoverable")}},
	{"no session is recovered after an end", TestOnlyTheFirstMeetingOfAnEraContinuesOneThatWasLost, "expectation", edits{mutate.True("recover-after-end")}},
	{"a second session with one secret is recovered", TestASessionIsRecoveredThoughTheLogHasAnEarlierOneWithItsSecret, "expectation", edits{mutate.True("second-stay")}},
	{"a recovery turns its join's late copies away", TestALateCopyOfARecoveredSessionsJoinKeepsNobodyOut, "expectation", edits{mutate.Skip("recovered-secret")}},
	{"a policy outlasts an era", TestRandomSchedulesOfEras, "P1", edits{mutate.Statement("keep-policy", "e.policy = nil; e.people.changeAll(func(r *record) { r.guest = nil }, waiting)")}},
	{"a key outlasts its meeting", TestRandomSchedulesOfRepeats, "P1", edits{mutate.Value("key-lifetime", "$1")}},
	{"a hidden session passes no door", TestRandomSchedulesOfOnlookers, "P1", edits{mutate.False("outsider")}},
	{"a withdrawal lets no guest in", TestRandomSchedulesOfOnlookers, "P1", edits{mutate.False("withdrawal")}},
	{"a dropped guest's token counts for a while", TestRandomSchedulesOfOnlookers, "P1", edits{mutate.False("guests-grace")}},
	{"an expired token admits no newcomer", TestRandomSchedulesOfRepeats, "P1", edits{mutate.False("expired-token")}},
	{"a worker that is stopped in an outage keeps its rooms", TestAWorkerThatIsStoppedInAnOutageHandsItsIdleRoomsBackFirst, "expectation", edits{mutate.False("guard-last-copies")}},
	{"a standby is sent a lock at once", TestAStandbyHasALockAndARemovalAsSoonAsTheyAreAcknowledged, "expectation", edits{mutate.False("door-to-standby")}},
	{"a standby hands a room back", TestAMeetingKeepsItsLockIfItsOwnerIsLostWithTheDisks, "expectation", edits{mutate.False("recall-standby")}},
	{"a standby replaces only a log that has less", TestAStandbysCopyReplacesNoLogThatHasMore, "expectation", edits{mutate.Value("copy-is-later", "h.worker.heardLost")}},
	{"an Assign tells of its commit", TestARoomThatIsYoungerThanTheLastHeartbeatIsHandedBack, "expectation", edits{mutate.Skip("assign-progress")}},

	// Backups.
	{"an old disk takes the removals of its own log's backup", TestRandomSchedulesOfBackups, "P1", edits{mutate.Value("restore-own-log", "false")}},
	{"a restore undoes no later readmission", TestRandomSchedulesOfBackups, "P1", edits{mutate.False("restore-spares-readmitted")}},

	// Usage.
	{"a meter is read as it grows", TestAShortStayIsBilledWithinOnePercentThroughCrashes, "usage", edits{mutate.Statement("read-on-growth", "due := grown && false")}},
	{"a total replaces what was counted", TestABillDoesNotDependOnHowItsOwnerEnded, "usage", edits{mutate.False("total-replaces")}},
	{"every takeover knows when the last owner ran", TestABillDoesNotDependOnHowItsOwnerEnded, "usage", edits{mutate.Statement("last-ran", "return s.crashedUs(claim)")}},
	{"an invited join is not judged for load", TestLoadIsJudgedAtTheInvitationAndNotAgain, "expectation", edits{mutate.False("invitation-binds")}},
	{"a replaced owner passes its counts on", TestAWorkerThatForwardsOnWithNoStoreAndNoSpareIsBilledForThat, "usage", edits{mutate.Skip("parting-readings")}},
	{"a drain hands totals over", TestADrainThatFencesATallyLosesNothing, "usage", edits{mutate.Skip("hand-totals-over")}},
	{"a new era recalls the bills", TestANewEraOnAWholeLogEndsTheSessionsWithTheirSummaries, "expectation", edits{mutate.Statement("recall-bills", "interrupted := false")}},
	{"a stale reading is not used", TestAReadingCountsOnlyUntilTheNextIsOverdue, "usage", edits{mutate.True("stale-reading")}},
	{"a replaced owner's readings are dropped", TestAReplacedOwnersBytesAreNotBilled, "usage", edits{mutate.False("zombie-reading")}},
	{"a standby passes its readings on", TestAStandbyThatIsPassedOverPassesItsReadingsOn, "usage|expectation", edits{mutate.Skip("pass-readings-on")}},

	// Indexes.
	{"a crash claim brings new blocks", TestEveryWorkerDies, "P4", edits{mutate.Skip("new-blocks"), keepFloors}},
	{"a stream stays below its ceiling", TestAnOwnerDiesWithItsBlocksUsedUp, "P4|P5", edits{mutate.Value("stream-ceiling", "1<<64 - 1")}},
	{"SRTCP has blocks too", TestEveryWorkerDies, "P4", edits{mutate.Statement("advance-blocks", restoreRTCPBlocks), keepFloors}},
	{"a raise is not used before it commits", TestAnOwnerDiesWithItsBlocksUsedUp, "P4|P5", edits{mutate.True("first-ceiling")}},
	{"the jump stays within reach", TestTakeoversThatAClientMissesAddUp, "P5", edits{mutate.Value("receiver-reach", "1<<64 - 1")}},
	{"the log keeps what the receiver has", TestTakeoversThatAClientFollowsNeverChangeSSRC, "P5", edits{mutate.Value("proposed-block", "func() *logpb.Block { b := $; b.Known = 0; return b }()")}},
	{"a successor sends on silent streams", TestTakeoversThatAClientFollowsNeverChangeSSRC, "P5", edits{mutate.Statement("probe-silent", "$; return")}},
	{"a slot rotates when its block runs out", TestAnOutageOutlastsEveryBlockAndTimeout, "P7", edits{mutate.Skip("rotate-spent")}},
	{"each epoch has its own SSRCs", TestOwnerAfterOwnerChangesSSRCUnloggedAndDies, "P4|P5", edits{mutate.True("epoch-ssrcs")}},
	{"successors know of added slots", TestAddedSlotsKeepThePromises, "P5|P6", edits{mutate.Skip("log-added-slots")}},
	{"a first ceiling binds once proposed", TestAChangedSSRCsFirstCeilingCommitsUnheard, "P4|P5", edits{mutate.False("first-ceiling"), mutate.Zero("ceiling-never-falls")}},
	{"a slot never goes back to an old SSRC", TestOwnerAfterOwnerChangesSSRCUnloggedAndDies, "P5", edits{mutate.False("rotate-past")}},
	{"retransmissions use RTX", TestTakeoversThatAClientFollowsNeverChangeSSRC, "P4", edits{mutate.Value("rtx-stream", "${media-stream}"), mutate.Value("rtx-index", "${nacked-index}"), mutate.False("index-once")}},
	{"owners share the store's clock", TestASuccessorThatStallsDiscardsWhatWasRelayed, "P5|P6", edits{mutate.Statement("clock-offset", "o.roomClock.Start(0, 3600e9)")}},
	{"a room's clock is steered to its shard's", TestARoomsClockDoesNotDriftWithItsWorkers, "P5", edits{mutate.Skip("steer-clock")}},
	{"a late Assign does not set the clock", TestAnAssignWaitsOutAStallWhileTheOldOwnerStillSends, "P5", edits{mutate.Zero("store-time")}},

	// Standbys.
	{"somebody with no signalling is sent her route in the media", TestACrashSoonAfterARestartNeedsNoGateway, "P6", edits{mutate.False("post-routes")}},
	{"a successor stops waiting for a resume", TestACrashAtTheEndOfAnOutageNeedsNoGateway, "P6", edits{mutate.Skip("renew-unresumed")}},
	{"with no resume, every slot gets a fresh SSRC", TestACrashAtTheEndOfAnOutageNeedsNoGateway, "P5", edits{mutate.Skip("renew-all")}},
	{"a check brings the client's sequence", TestACrashAtTheEndOfAnOutageNeedsNoGateway, "P5", edits{mutate.Skip("sequence-by-check")}},
	{"a check confirms new SSRCs", TestSomebodyWithoutSignallingKeepsTheirMediaThroughALongOutage, "P7", edits{mutate.Skip("confirm-by-check")}},
	{"a nomination names the slots that have rolled", TestSlotsWithNewSSRCsReturnThroughTheStandbyWithNoGateway, "P6", edits{mutate.Skip("nominate-rolled")}},
	{"a standby nominates after its claim", TestMediaReturnsThroughTheStandbyWithNoGateway, "P6", edits{mutate.Skip("nominate")}},
	{"the epoch orders nominations", TestMediaReturnsThroughTheStandbyWithNoGateway, "P3|P6", edits{mutate.Zero("nomination-rank")}},
	{"a lost nomination is repeated", TestANominationThatIsLostIsRepeated, "P6", edits{mutate.Skip("repeat-nomination")}},
	{"a drain relays until a nomination is answered", TestADrainLosesNothingThoughThePairsToTheStandbyHaveDied, "P6", edits{mutate.True("relay-until-answered")}},
	{"a late nomination brings no media", TestAStandbyThatStallsBeforeItsTakeoverSendsNoMedia, "P3", edits{mutate.True("late-takeover")}},
	{"the answer to a late nomination brings none either", TestAStandbyThatStallsBeforeItsTakeoverSendsNoMedia, "P3", edits{mutate.True("answer-after-stall")}},
	{"a late owner that has the store trusts the answer", TestSomebodyWhoOnlyListensHasMediaAtOnceFromALateOwner, "P6", edits{mutate.False("late-but-current")}},
	{"the first flight shuts an old owner out of the talker slots", TestTheFirstFlightShutsAnOldOwnerOutOfTheTalkerSlots, "P5", edits{mutate.Skip("probe-talkers")}},
	{"a publisher who moves late is asked for a keyframe afresh", TestAPublisherWhoIsNominatedLateIsSeenAtOnce, "P6", edits{mutate.False("ask-on-arrival")}},
	{"a client whose checks arrive has reached its worker", TestClientsWhoHearNothingDoNotHaveAFreshWorkerFailed, "P6", edits{mutate.True("checks-arrive")}},
	{"clients are told of each new standby", TestAStandbyIsReplaced, "P6", edits{mutate.False("tell-standby")}},
	{"news of a standby waits for the Assign", TestTheNewsOfAStandbyOvertakesTheAssign, "P6", edits{mutate.Skip("early-standby")}},

	// Handoffs.
	{"a preparation is continued without a gap", TestAStalePreparationIsNotContinued, "P1|P2|P4", edits{mutate.False("prepared-position"), mutate.False("prepared-gap"), mutate.False("follow-gap")}},
	{"a prepared successor applies the log's tail", TestAPreparedSuccessorAppliesWhatWasLoggedMeanwhile, "P1|P2|P4|P6", edits{mutate.Value("apply-tail", "func(e *logpb.Entry) *logpb.Entry { e.Detail, e.Event = nil, nil; return e }($)")}},
	{"prepared keys give way to newer ones", TestAStandbyUsesNoKeysThatWereReplacedSince, "P4|P6", edits{mutate.Value("same-keys", "$ || ${prepared-ciphers} != nil")}},
	{"a copy is continued only in its own lineage", TestACopyFromAnotherLineageIsNotContinued, "expectation", edits{mutate.False("prepared-lineage")}},
	{"a standby keeps its copy", TestAStandbyKeepsTheCopyOfARoomInWhichNothingHappens, "expectation", edits{mutate.True("keep-copy")}},
	{"a copy drops what the store has dropped", TestAStandbysCopyOutlastsSnapshotsAndLeaders, "expectation", edits{mutate.Skip("trim-copy"), mutate.False("trim-older")}},
	{"a copy knows what it has dropped", TestAStandbyFetchesTheOlderRecordsThatAClientMissed, "expectation", edits{mutate.False("copy-lacks-older")}},
	{"records that are fetched again are searched", TestAStandbyFetchesTheOlderRecordsThatAClientMissed, "expectation", edits{mutate.Skip("unindex-dropped")}},
	{"nobody must rejoin while history is on its way", TestASuccessorRunsBeforeItsHistoryHasCome, "expectation", edits{mutate.True("await-history")}},
	{"nothing is trimmed while history is on its way", TestASuccessorRunsBeforeItsHistoryHasCome, "expectation", edits{mutate.Value("keep-missing", "${keep-history}")}},
	{"a page of history is taken once", TestASuccessorRunsBeforeItsHistoryHasCome, "expectation|P2", edits{mutate.False("page-once")}},
	{"a full link misses no event", TestAFullLinkHoldsBackOneRoomAndLosesNothing, "expectation", edits{mutate.Value("full-link", "$ + 1")}},
	{"a resume finds its own private events", TestSomebodyWithoutSignallingKeepsTheirPlaceThroughACrash, "P2", edits{mutate.Zero("last-private")}},
	{"the old owner stops before it gives", TestAnOutageBeginsBeforeADrainsSuccessorHearsOfIt, "P4|P5", edits{mutate.Skip("cut-partition"), mutate.Skip("export-member"), mutate.Skip("export-indexes"), mutate.Skip("export-ssrc")}},
	{"a successor starts where the handoff state says", TestADrainLosesNoFrameAndNeedsNoKeyframe, "P4", edits{mutate.False("await-handoff"), mutate.True("begin-at-floor"), keepFloors}},
	{"the old owner forwards until it is asked", TestADrainLosesNoFrameAndNeedsNoKeyframe, "P6", edits{mutate.False("forward-until-asked")}},
	{"the old owner serves resumes in an outage", TestAnOutageBeginsBeforeADrainsSuccessorHearsOfIt, "P7", edits{mutate.False("fallback-resume")}},
	{"the old owner relays to clients", TestADrainLosesNoFrameAndNeedsNoKeyframe, "P6", edits{mutate.Skip("relay-to-clients")}},
	{"the old owner relays from clients", TestADrainLosesNoFrameAndNeedsNoKeyframe, "P6", edits{mutate.Skip("relay-from-clients")}},
	{"a successor gives up on a handoff state", TestASuccessorCannotReachAHealthyOldOwner, "P6", edits{mutate.False("handoff-timeout")}},
	{"packets carry their epoch", TestEveryWorkerDies, "P3", edits{mutate.Value("packet-epoch", "2")}},
	{"a stalled worker falls silent", TestAZombieThatNobodyHasToldSendsNothingAfterAShortPause, "P3", edits{mutate.False("stall-timeout")}},
	{"a stalled old owner drops what was relayed", TestAnOldOwnerThatStallsDiscardsWhatWasRelayedToAnAbsentClient, "P3", edits{mutate.Skip("stale-to-next")}},
	{"a stalled successor drops what was relayed", TestASuccessorThatStallsDiscardsWhatWasRelayed, "P3", edits{mutate.Skip("stale-to-previous"), mutate.Skip("stale-to-next")}},
	{"a new transport starts a new run", TestAPublisherComesBackInAnotherPartition, "P6", edits{mutate.Skip("new-run")}},
	{"old deaths are no mass failure", TestANewLeaderDoesNotTakeOldDeathsForAMassFailure, "P6", edits{mutate.False("old-deaths")}},
}

// keepFloors is for a mutant that starts at a block's floor. A checkpoint logs no floor, so the mutant would start
// at indexes that nobody has used. This edit logs the first index of every schedule's settings as the floor.
var keepFloors = mutate.Value("proposed-block", "func() *logpb.Block { b := $; b.Floor = 1000; return b }()")

// syncOnlyNewRooms leaves a Sync one job: the simulation's rooms get their first owners by it, while their logs are short.
var syncOnlyNewRooms = mutate.Value("assign-missing", "$ && ${unassigned-room}.End < 4")

// restoreRTCPBlocks gives every stream its next block, and then puts those of SRTCP back as they were.
const restoreRTCPBlocks = `for _, slot := range $2.Slots {
	if b := slot.Rtcp; b != nil {
		defer func(floor, ceiling uint64) { b.Floor, b.Ceiling = floor, ceiling }(b.Floor, b.Ceiling)
	}
}
$`

// TestEachRuleIsNeeded builds each mutant, and plays its schedule.
func TestEachRuleIsNeeded(t *testing.T) {
	source := markedSource(t)
	t.Run("keepFloors alone breaks nothing", func(t *testing.T) {
		t.Parallel()
		binary := buildMutant(t, source, edits{keepFloors})
		for _, schedule := range []func(*testing.T){TestEveryWorkerDies, TestADrainLosesNoFrameAndNeedsNoKeyframe} {
			if out, err := playSchedule(binary, schedule, "-seeds=100"); err != nil {
				t.Errorf("%v\n%s", err, out)
			}
		}
	})
	for _, m := range mutants {
		t.Run(m.rule, func(t *testing.T) {
			t.Parallel()
			binary := buildMutant(t, source, m.edits)
			out, _ := playSchedule(binary, m.schedule, "-seeds=100") // It is meant to fail.
			broken := regexp.MustCompile("(?:" + m.breaks + ") broken: .*").FindString(out)
			if broken == "" {
				t.Fatalf("%s should find %s broken:\n%s", testName(m.schedule), m.breaks, out)
			}
			t.Log(broken)
			if *mutantSeeds > 0 {
				out, _ = playSchedule(binary, TestRandomSchedules, "-test.parallel=1", fmt.Sprint("-seeds=", *mutantSeeds))
				t.Logf("%d of %d random schedules fail", strings.Count(out, "--- FAIL: "+testName(TestRandomSchedules)+"/"), *mutantSeeds)
			}
		})
	}
}

// TestEveryMutantApplies is the quick half of TestEachRuleIsNeeded. It notices
// a mutant whose code has gone or has changed its type, and a marker that no mutant uses.
func TestEveryMutantApplies(t *testing.T) {
	source := markedSource(t)
	var all edits
	for _, m := range mutants {
		if err := source.Check(m.edits); err != nil {
			t.Errorf("the mutant of %q: %v", m.rule, err)
		}
		all = slices.Concat(all, m.edits)
	}
	for _, m := range unitMutants {
		if err := source.Check(m.edits); err != nil {
			t.Errorf("the mutant of %q: %v", m.rule, err)
		}
		all = slices.Concat(all, m.edits)
	}
	for _, marker := range source.Unused(all) {
		if !strings.Contains(marker, "internal/relay/") { // The relay has its own mutants.
			t.Errorf("%s: no mutant uses this marker", marker)
		}
	}
}

func markedSource(t *testing.T) *mutate.Source {
	source, err := mutate.Load("github.com/lanternwork/lantern/...")
	if err != nil {
		t.Fatal(err)
	}
	return source
}

// Most of a mutant's time goes into building it.
const quickCompiler, quickLinker = "-gcflags=github.com/lanternwork/lantern/...=-N -l -dwarf=false", "-ldflags=-s"

// buildMutant returns the path of this package's tests, compiled with some edits.
func buildMutant(t *testing.T, source *mutate.Source, changes edits) string {
	dir := t.TempDir()
	overlay, err := source.Overlay(dir, changes)
	if err != nil {
		t.Fatal(err)
	}
	binary := filepath.Join(dir, "mutant.test")
	if out, err := exec.Command("go", "test", "-c", "-vet=off", quickCompiler, quickLinker, "-overlay", overlay, "-o", binary).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return binary
}

func playSchedule(binary string, schedule func(*testing.T), flags ...string) (string, error) {
	out, err := exec.Command(binary, append(flags, "-test.run=^"+testName(schedule)+"$")...).CombinedOutput()
	return string(out), err
}

func testName(test func(*testing.T)) string {
	return strings.TrimPrefix(path.Ext(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name()), ".")
}
