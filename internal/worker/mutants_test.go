//go:build mutants

package worker

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// mutant is the product with one rule left out, and the schedule that shows why
// the rule is there. Its edits are triples: a file under internal/, a piece of
// that file, and what replaces the piece.
type mutant struct {
	rule, schedule, breaks string
	edits                  []string
}

const (
	blocksGo       = "media/index/blocks.go"
	senderGo       = "media/index/sender.go"
	pendingBatchGo = "roomlog/pending.go"
)

var mutants = []mutant{
	// The log.
	{"the store refuses an old epoch", "AZombieThatNobodyCanTellCommitsNothing", "P1|P2", []string{pendingBatchGo, " && h.epoch == w.Epoch && h.owner == w.Worker", ""}},
	{"a repeated append is skipped", "LeadersFallWithCommitsInFlight", "P1", []string{pendingBatchGo, "known := h.end + 1 - position", "known := uint64(0)"}},
	{"nothing is told before it commits", "AnOwnerDiesWithChangesUncommitted", "P1", []string{"worker/actor.go", "o.guard(o.journal.flush)\n\tif", "o.journal.flush()\nif o.phase == running {\no.committed(o.journal.Last())\n}\nif"}},
	{"appends are sent again to a new leader", "LeadersFallWithCommitsInFlight", "P1|P6", []string{"worker/owner.go", "o.journal.rewind()", ""}},
	{"a Sync repairs a lost Assign", "AnAssignIsLostWithItsLeader", "P6", []string{"store/lead/ownership.go", "if !held[name] {", "if !held[name] && t.table.Room(name).End < 4 {"}},
	{"a counter takes effect once", "RepliesAreLost", "P1", []string{"room/decide.go", " && counter > m.Counter", ""}},
	{"a join takes effect once", "AJoinCommitsAndItsOwnerDies", "P1", []string{"worker/requests.go", "r.state.Holder(secret) != 0", "false",
		"room/decide.go", "AskedUs: admission.AskedUs, ", ""}},
	{"a join that was passed on is never refused", "ARetriedJoinOvertakesItsFirstAttempt", "P1", []string{"worker/requests.go", "!admission.Retry && ", "",
		"worker/reception.go", "why.RetryAfterMs != 0 && !repeated {", "why.RetryAfterMs != 0 {",
		"room/decide.go", "AskedUs: admission.AskedUs, ", ""}},
	{"an owner stands by its refusals", "ARetriedChangeOvertakesItsFirstAttempt", "P1", []string{"worker/requests.go", "request.Counter > p.refused && ", ""}},
	{"changes are refused in an outage", "AnOutageOutlastsEveryBlockAndTimeout", "P7", []string{"worker/requests.go", "p.refused && r.commitsSoon(storeHint)", "p.refused && !r.journal.backlogged()"}},
	{"timeouts stop in an outage", "TimeoutsStopInAnOutage", "P1", []string{"worker/ownership.go", "if o.storeUp() {\n\t\t// A long", "{\n\t\t// A long"}},
	{"history outlives a snapshot", "AClientIsAwayAcrossASnapshotAndACrash", "P2", []string{"worker/history.go", "\treturn j.First()", "return snapshot + 1"}},
	{"a resume brings an idle feed up to date", "AnIdleClientIsBrieflyAwayAtEverySnapshot", "P2", []string{"worker/catchup.go", "if s.position < through {", "if false {"}},
	{"a worker starts an epoch once", "AWorkerIsAssignedAnEpochThatItHasRun", "P4", []string{"worker/worker.go", "if claim.GetEpoch() <= w.started[name] {", "if false {"}},
	{"ceilings freeze in a new history", "AnOwnerLeavesTheBlocksOfASuccessorThatTheStoreMayHaveLost", "P4", []string{senderGo, " || s.frozen {", " {"}},
	{"a drain keeps them frozen", "ADrainHandsFrozenCeilingsOn", "P4", []string{senderGo, "len(handoffState.Frozen) == int(kinds)", "false"}},
	{"a drain's claim tells of its history", "AnOwnerLearnsOfAHistoryFromItsSuccessor", "P4", []string{"worker/successor.go", "o.transports.enterHistory(claim.GetHistory())", ""}},
	{"a new history skips ranges", "ADrainHandsFrozenCeilingsOn", "P4", []string{blocksGo, "firstRanges+claims*laterRanges", "claims"}},
	{"a successor rotates from before a skip", "ASuccessorLeavesTheBlocksAndSSRCsOfOneThatTheStoreMayHaveLost", "P4", []string{senderGo, "first > uint64(slot.ssrc)+firstRanges*ssrcsPerEpoch", "first == 0"}},
	{"keys commit before the handshake ends", "AnOwnerDiesBeforeItsKeysCommit", "P1", []string{"worker/transports.go", "t.journal.after(func() {\n\t\tp.keyed", "func(f func()) { f() }(func() {\n\t\tp.keyed"}},
	{"a stream's name commits before it is reported on", "AnOwnerDiesBeforeItLogsAStreamsName", "P6", []string{"media/forward/reports.go", "in.committed && ", ""}},

	// Versions.
	{"an old log rises when it is loaded", "AnOldRoomRisesWhenItIsLoadedAndItsRemovalsGetTheirDay", "expectation", []string{"room/versions.go", "cluster <= s.Version()", "true"}},
	{"a room waits for the upgrade to be finished", "ARoomKeepsThePreviousVersionUntilTheUpgradeIsFinished", "expectation", []string{"room/decide.go", "settings.Version = cluster", "settings.Version = Version"}},
	{"an old client is not told to join again", "RandomSchedulesOfMeetings", "P1", []string{"gateway/session/session.go", "s.cannotRejoin && last", "false && last"}},

	// Meetings and presence.
	{"a command stays in its meeting", "ACommandNeverReachesTheNextMeeting", "expectation", []string{"room/commands.go", "(life == 0 ||", "(true ||"}},
	{"a call stays out of a meeting that began after it", "ACallFromBetweenMeetingsStaysOutOfTheNext", "expectation", []string{"room/commands.go", "b.position > command.Position", "false"}},
	{"a repeat stays out of a meeting that began after its first try", "ACallFromBetweenMeetingsStaysOutOfTheNext", "expectation", []string{"room/commands.go", "b.timeUs > command.FirstTriedUs", "false"}},
	{"a 404 is logged", "AKeysNotFoundHoldsAtAnotherGateway", "expectation", []string{"room/commands.go", "last = s.fit(&logpb.Entry{Event: Rejection(refusal), Digest: command.Digest})", "return []*logpb.Entry{{Event: Rejection(refusal)}}"}},
	{"a new era keeps saved rooms", "SavedSettingsOutlastEveryFault", "expectation", []string{"roomlog/fence.go", "t.SavedCount() > 0", "false"}},
	{"a saved room's log knows when the last one went", "ACallFromAnEarlierMeetingLeavesTheSavedSettingsAlone", "expectation", []string{"room/saved.go", "entry.Saving.IdleSinceUs)", "0)"}},
	{"a full store takes index ceilings", "CallsGoOnWhileTheStoreIsAllButFull", "P6", []string{"store/lead/space.go", " || a.GetEssential()", "", "store/lead/space.go", "total > t.space.Spare", "total > 4<<10"}},
	{"a final refusal waits for a commit", "AReplacedOwnerGivesNoFinalAnswer", "expectation", []string{"worker/reception.go", "r.journal.confirm", "r.journal.after"}},
	{"an expired join's refusal is logged", "NoCopyOfAJoinGetsInAfterItsRefusal", "expectation", []string{"room/arrivals.go", "return s.refuseHash(guestHash(secret, admission))", "return nil"}},
	{"the next meeting has its own epoch", "ACommandNeverReachesTheNextMeeting", "expectation", []string{"room/life.go", "s.epoch > s.meeting.endedIn", "true"}},
	{"a resume stays in its meeting", "AResumeStaysInItsMeeting", "expectation", []string{"room/arrivals.go", "life != 0 && (s.Ended()", "false && (s.Ended()",
		"worker/reception.go", "|| resume.Life != 0 && ", "|| false && "}},
	{"a join from before the horizon starts nothing", "ALateCopyOfAJoinNeverReachesTheNextMeeting", "expectation", []string{"room/arrivals.go", "asked < s.arrivals.GetHorizonUs()", "false"}},
	{"a join replaces only an earlier one", "AnEarlierJoinReplacesNoLaterOne", "expectation", []string{"room/decide.go", "AskedUs: admission.AskedUs, ", ""}},
	{"an end lists its stays", "ASuccessorFinishesTheFeedsOfAnEndedMeeting", "expectation", []string{"room/writer.go", "w.state.describeStays(entry)", ""}},
	{"a slow reader holds the history", "HistoryIsKeptForASlowReader", "expectation", []string{"worker/presence.go", "n.after = min(n.after, p.readThrough)", ""}},
	{"a successor enforces grants", "ASuccessorFinishesALastingMute", "expectation", []string{"worker/meeting.go", "m.enforce(m.state.Owed())", ""}},
	{"a grant reaches no earlier message", "ALaterGrantShowsNoEarlierMessage", "expectation", []string{"room/roles.go", "s.trackReading(m, granted.Grants)", ""}},
	{"a removal bars older tokens", "ARemovalHoldsAgainstOlderTokens", "expectation", []string{"room/removals.go", "max(nowUs+ahead, held.GetIssuedUs())", "nowUs + 0*ahead"}},
	{"a feed starts at its join", "TheNextMeetingInheritsNothingOfTheLast", "expectation", []string{"worker/reception.go", "resume.Position < p.reader.JoinedAt", "false", "room/reader.go", " || position <= r.JoinedAt", ""}},
	{"fresh media is presence", "MediaIsPresence", "P1", []string{"worker/presence.go", "heard > p.heard {", "false {"}},
	{"the absent hold the history", "MediaIsPresence", "P2", []string{"worker/presence.go", "n.since = min(n.since, p.detachedAt-feedLag)", ""}},
	{"the log says who may have media", "SomebodyWithoutSignallingKeepsTheirPlaceThroughACrash", "P1", []string{"room/apply.go", "m.MediaOnly = mediaOnly", "_ = mediaOnly"}},

	// Bugs of the second release, which the random meetings must find by themselves.
	{"no copy of a join enters a later meeting", "RandomSchedulesOfMeetings", "P1", []string{
		"room/arrivals.go", "asked < s.arrivals.GetHorizonUs()", "false",
		"room/arrivals.go", "case s.Outlived(secret), ", "case ",
	}},
	{"no feed runs into a later meeting", "RandomSchedulesOfMeetings", "P2", []string{"room/arrivals.go", "life != 0 && (s.Ended()", "false && (s.Ended()",
		"worker/reception.go", "|| resume.Life != 0 && ", "|| false && "}},
	{"a repeated join misses no message", "RandomSchedulesOfMeetings", "P2", []string{"worker/reception.go", "missed, whole := r.audience.messagesSinceJoin(&reader)", "missed, whole := []*signalpb.Event(nil), true"}},
	{"the removed are not invited back", "RandomSchedulesOfMeetings", "P1", []string{"room/formers.go", "former != nil && !former.Removed", "former != nil"}},
	{"no copy of a refused join gets in later", "RandomSchedulesOfPolicies", "P1", []string{"worker/requests.go", "refusal == nil && r.state.Refused(secret, admission)", "false"}},
	{"only a real refusal turns earlier joins away", "RandomSchedules", "P1", []string{"store/lead/ownership.go", "t.refusals.latest(room.Name)", "clock"}},
	{"a rejoin names its last stay", "OnlyAStayThatNothingHasEndedIsContinued", "expectation", []string{"room/arrivals.go", "identity, admission.GetPrevious())", "identity, nil)"}},
	{"an era invites nobody who was removed", "RandomSchedulesOfEras", "P1", []string{"room/rejoins.go", "return !stay.Removed", "return true"}},
	{"a rejoin needs its stay in the log", "SomebodyWhomARestoreLostStaysOut", "expectation", []string{"room/rejoins.go", "(last == nil || order < 0)", "false"}},
	{"a new history lifts the floor", "AGuestWhomARestoreLostWaitsForNoLaterMeeting", "expectation", []string{"roomlog/fence.go", "} else if history != 0 {", "} else if false {"}},
	{"ids skip at a break", "IdsThatARestoreLostAreNotGivenOutAgain", "expectation", []string{"room/custody.go", "s.lastID += lostIDs + uint32(epoch%lostIDs)", ""}},
	{"a room whose owner is ahead is claimed again", "SomebodyWhomARestoredLogHasJoinsAgain", "P3", []string{"store/lead/ahead.go", "return h.GetPosition() > stored.End", "return false"}},
	{"a claim in a new history leaps", "SomebodyWhomARestoredLogHasJoinsAgain", "P3", []string{"roomlog/fence.go", "epoch += leap(claim.GetHistory())", ""}},
	{"a drain without its owner's word is a break for feeds", "ADrainFromAnOwnerThatIsAheadOfItsLogContinuesNoFeed", "P2", []string{"room/custody.go", "\t\t\ts.noteBreak(Epoch(claim.Epoch), s.position)\n", ""}},
	{"only an era recovers a stay", "OnlyANewEraRecoversAStay", "expectation", []string{"room/eras.go", " || !s.beforeEra(life)", ""}},
	{"only a gateway's word recovers a stay", "AMeetingWhoseEndWasLostIsNotTakenUpAgain", "expectation", []string{"room/eras.go", "!resume.Recoverable || ", ""}},
	{"a policy outlasts an era", "RandomSchedulesOfEras", "P1", []string{"room/life.go", "entrance{policy: s.entrance.policy, ", "entrance{"}},
	{"a key outlasts its meeting", "RandomSchedulesOfRepeats", "P1", []string{"room/commands.go", "c.UntilUs = nowUs + appRepeats.Microseconds()", "c.UntilUs = nowUs"}},
	{"an expired token admits no newcomer", "RandomSchedulesOfRepeats", "P1", []string{"worker/requests.go", "case s.join.Expired != nil:", "case false:"}},

	// Indexes.
	{"a crash claim brings new blocks", "EveryWorkerDies", "P4", keepingFloors("room/apply.go", "index.Advance(s.settings, m.Progress)", "")},
	{"a stream stays below its ceiling", "AnOwnerDiesWithItsBlocksUsedUp", "P4|P5", []string{senderGo, "min(s.ceiling, s.known+reach, rtpLimit)", "min(s.known+reach, rtpLimit)"}},
	{"SRTCP has blocks too", "EveryWorkerDies", "P4", keepingFloors(blocksGo, "if b := *block; b != nil {\n\t\t\t\tb.Floor", "if b := *block; b != nil && kind(k) != kindRTCP {\n\t\t\t\tb.Floor")},
	{"a raise is not used before it commits", "AnOwnerDiesWithItsBlocksUsedUp", "P4|P5", []string{senderGo, "if s.unlogged {", "{"}},
	{"the jump stays within reach", "TakeoversThatAClientMissesAddUp", "P5", []string{senderGo, "s.known+reach, ", ""}},
	{"the log keeps what the receiver has", "TakeoversThatAClientFollowsNeverRotate", "P5", []string{senderGo, ", Known: stream.known}", "}"}},
	{"a successor sends on silent streams", "TakeoversThatAClientFollowsNeverRotate", "P5", []string{"media/forward/takeover.go", "pr.left--", "if pr.left--; true {\nreturn\n}"}},
	{"a slot rotates when its block runs out", "AnOutageOutlastsEveryBlockAndTimeout", "P7", []string{"media/forward/member.go", "m.rotator.service(now)", ""}},
	{"each epoch has its own SSRCs", "OwnerAfterOwnerRotatesUnloggedAndDies", "P4|P5", []string{senderGo, "if claims == 0 {", "{"}},
	{"a first ceiling binds once proposed", "ARotatedSlotsFirstCeilingCommitsUnheard", "P4|P5", []string{
		senderGo, "if s.unlogged {", "if false {",
		senderGo, "max(s.streams[k].ceiling, (*block).GetCeiling())", "(*block).GetCeiling()",
	}},
	{"a slot never goes back to an old SSRC", "OwnerAfterOwnerRotatesUnloggedAndDies", "P5", []string{"worker/reception.go", "case p.lacksSSRC(resume.Ssrcs):", "case false:"}},
	{"retransmissions use RTX", "TakeoversThatAClientFollowsNeverRotate", "P4", []string{
		"media/forward/send.go", "s.transmit(stream, stream.Next(), g.app", "stream != nil && s.transmit(s.indexes.Media(), out, g.app",
		senderGo, " || !s.free(index)", "",
	}},
	{"owners share the store's clock", "ASuccessorThatStallsDiscardsWhatWasRelayed", "P5|P6", []string{"worker/ownership.go", "now - w.now()", "time.Hour + 0*now"}},
	{"a late Assign does not set the clock", "AnAssignWaitsOutAStallWhileTheOldOwnerStillSends", "P5", []string{"worker/ownership.go", "w.store.Time(shard)", "0"}},

	// Handoffs.
	{"a preparation is continued without a gap", "AStalePreparationIsNotContinued", "P1|P2|P4", []string{"worker/prepare.go", " || assign.Prepared != p.last || rest.First != p.last+1", "",
		"room/replica.go", "rest.GetFirst() != r.Last()+1", "false"}},
	{"a prepared successor applies the log's tail", "APreparedSuccessorAppliesWhatWasLoggedMeanwhile", "P1|P2|P4|P6", []string{"room/replica.go", "range rest.Records {\n", "range rest.Records {\nentries[i].Detail = nil\nentries[i].Event = nil\n"}},
	{"prepared keys give way to newer ones", "AStandbyUsesNoKeysThatWereReplacedSince", "P4|P6", []string{"worker/keys.go", "bytes.Equal(d.sealed, m.SealedKeys)", "bytes.Equal(d.sealed, d.sealed) && d.ciphers != nil"}},
	{"a standby knows what history it lacks", "ASuccessorRunsBeforeItsHistoryHasCome", "expectation", []string{"worker/prepare.go", "log, m.HistoryFrom, ", "log, 0, "}},
	{"nobody must rejoin while history is on its way", "ASuccessorRunsBeforeItsHistoryHasCome", "expectation", []string{"worker/reception.go", " && !r.history.awaits(resume.Position):", ":"}},
	{"nothing is trimmed while history is on its way", "ASuccessorRunsBeforeItsHistoryHasCome", "expectation", []string{"worker/history.go", "return h.missingFrom\n", "return j.First()\n"}},
	{"a page of history is taken once", "ASuccessorRunsBeforeItsHistoryHasCome", "expectation|P2", []string{"worker/history.go", " || len(page.Records) > 0 && page.First+uint64(len(page.Records)) != h.fetchBefore", ""}},
	{"a full link misses no event", "AFullLinkHoldsBackOneRoomAndLosesNothing", "expectation", []string{"worker/audience.go", "\t\ta.heedLink(sub, position-1)", "a.heedLink(sub, position)"}},
	{"a resume finds its own private events", "SomebodyWithoutSignallingKeepsTheirPlaceThroughACrash", "P2", []string{"room/feedindex.go", "max(x.lastPrivate[id], x.first-1)", "x.first-1"}},
	{"the old owner stops before it gives", "AnOutageBeginsBeforeADrainsSuccessorHearsOfIt", "P4|P5", []string{
		"media/plane/handoff.go", "part.cut = true", "",
		"media/forward/handoffstate.go", "\tm.lose()\n", "",
		senderGo, "stream.window = startingAt(rtpLimit)", "",
		senderGo, "s.ssrc = math.MaxUint32", "",
	}},
	{"a successor starts where the handoff state says", "ADrainLosesNoFrameAndNeedsNoKeyframe", "P4", keepingFloors(
		"worker/takeover.go", "if drained {\n\t\to.predecessor.heard", "if drained && false {\n\t\to.predecessor.heard",
		"media/plane/room.go", "; !drained {", "; true {",
	)},
	{"the old owner forwards until it is asked", "ADrainLosesNoFrameAndNeedsNoKeyframe", "P6", []string{"worker/owner.go", "o.enter(replaced)", "o.stop()"}},
	{"the old owner serves resumes in an outage", "AnOutageBeginsBeforeADrainsSuccessorHearsOfIt", "P7", []string{"worker/reception.go", "s.resume != nil && ", "false && "}},
	{"the old owner relays to clients", "ADrainLosesNoFrameAndNeedsNoKeyframe", "P6", []string{"media/plane/peer.go", "relay.add(p.id, datagram)", ""}},
	{"the old owner relays from clients", "ADrainLosesNoFrameAndNeedsNoKeyframe", "P6", []string{"media/plane/peer.go", "p.partition.toNext.add(p.id, datagram)", ""}},
	{"a successor gives up on a handoff state", "ASuccessorCannotReachAHealthyOldOwner", "P6", []string{"worker/predecessor.go", "now-p.heard > handoffStateTimeout:", "false:"}},
	{"packets carry their epoch", "EveryWorkerDies", "P3", []string{"media/forward/room.go", "epoch: uint32(epoch)", "epoch: 2"}},
	{"a stalled worker falls silent", "AZombieThatWakesSendsNothing", "P3", []string{"media/plane/loop.go", "passed != 0 && now-passed > StallTimeout", "passed < 0"}},
	{"a stalled old owner drops what was relayed", "AnOldOwnerThatStallsDiscardsWhatWasRelayed", "P3", []string{"media/plane/loop.go", "= true, partition.cut", "= true, false"}},
	{"a stalled successor drops what was relayed", "ASuccessorThatStallsDiscardsWhatWasRelayed", "P3", []string{"media/plane/loop.go", "partition.toPrevious.stale, partition.toNext.stale = true, partition.cut", ""}},
	{"a new transport starts a new run", "APublisherComesBackOnAnotherLoop", "P6", []string{"media/forward/member.go", "l.restart(m.keyedAt << 32)", "_ = l"}},
	{"old deaths are no mass failure", "ANewLeaderDoesNotTakeOldDeathsForAMassFailure", "P6", []string{"placement/verdict.go", " || p.judgedBefore(w) {", " {"}},
}

// keepingFloors is for a mutant that starts at a block's floor. A checkpoint logs none, so it would start at indexes that nobody has used.
func keepingFloors(edits ...string) []string {
	return append(edits, senderGo, "&logpb.Block{Ceiling:", "&logpb.Block{Floor: uint64(s.sender.settings.FirstIndex), Ceiling:")
}

// TestEachRuleIsNeeded builds each mutant with an overlay, and changes no file.
func TestEachRuleIsNeeded(t *testing.T) {
	t.Run("keepingFloors alone breaks nothing", func(t *testing.T) {
		t.Parallel()
		binary := mutant{edits: keepingFloors()}.build(t)
		if out, err := exec.Command(binary, "-test.run=^Test(EveryWorkerDies|ADrainLosesNoFrameAndNeedsNoKeyframe)$", "-seeds=100").CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
	})
	for _, m := range mutants {
		t.Run(m.rule, func(t *testing.T) {
			t.Parallel()
			binary := m.build(t)
			// Both runs are meant to fail.
			out, _ := exec.Command(binary, "-test.run=^Test"+m.schedule+"$", "-seeds=100").CombinedOutput()
			broken := regexp.MustCompile("(?:" + m.breaks + ") broken: .*").Find(out)
			if broken == nil {
				t.Fatalf("Test%s should find %s broken:\n%s", m.schedule, m.breaks, out)
			}
			out, _ = exec.Command(binary, "-test.run=^TestRandomSchedules$", "-test.parallel=1", "-seeds=40").CombinedOutput()
			t.Logf("%s; %d of 40 random schedules fail", broken, strings.Count(string(out), "--- FAIL: TestRandomSchedules/"))
		})
	}
}

// overlay writes the edited files, and returns the overlay that puts them in place.
func (m mutant) overlay(t *testing.T) string {
	dir, replace := t.TempDir(), map[string]string{}
	for edit := m.edits; len(edit) > 0; edit = edit[3:] {
		original, edited := orPanic(filepath.Abs(filepath.Join("..", edit[0]))), filepath.Join(dir, strings.ReplaceAll(edit[0], "/", "_"))
		from := original
		if replace[original] != "" {
			from = edited
		}
		source := string(orPanic(os.ReadFile(from)))
		if n := strings.Count(source, edit[1]); n != 1 {
			t.Fatalf("%s has %q %d times, so this mutant needs an update", edit[0], edit[1], n)
		}
		write(t, edited, []byte(strings.Replace(source, edit[1], edit[2], 1)))
		replace[original] = edited
	}
	overlay := filepath.Join(dir, "overlay.json")
	write(t, overlay, orPanic(json.Marshal(map[string]any{"Replace": replace})))
	return overlay
}

func (m mutant) build(t *testing.T) string {
	overlay, binary := m.overlay(t), filepath.Join(t.TempDir(), "mutant.test")
	if out, err := exec.Command("go", "test", "-c", "-vet=off", "-overlay", overlay, "-o", binary).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return binary
}

func write(t *testing.T, name string, data []byte) {
	if err := os.WriteFile(name, data, 0o600); err != nil {
		t.Fatal(err)
	}
}

// TestEveryMutantApplies is the quick half of TestEachRuleIsNeeded: it notices
// when a change to the source has left a mutant behind.
func TestEveryMutantApplies(t *testing.T) {
	for _, m := range mutants {
		t.Run(m.rule, func(t *testing.T) { m.overlay(t) })
	}
}
