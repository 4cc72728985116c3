package lead

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/enum"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// offer gives the shard one room of a backup, whose settings are some metadata.
func (s *service) offer(basis *clusterpb.RestoreBasis, name, metadata string) string {
	room := &clusterpb.SavedRoom{Room: name, Saved: &logpb.Saved{Metadata: metadata}, ExpiresUs: s.now.Add(roomlog.SavedFor).UnixMicro()}
	asked := call{request: new(clusterpb.ToStore)}
	s.term.restore(&asked, &clusterpb.RestoreRooms{Rooms: []*clusterpb.SavedRoom{room}, Basis: basis})
	return enum.Word(asked.outcomes[0]) + ": " + s.term.savedNow(name).GetMetadata()
}

func (s *service) upgrade() {
	s.term.pendingBatch.Header.Upgrade()
	s.term.round.changesHeader = true
}

func (s *service) takenNow() *clusterpb.RestoreBasis {
	s.wait(3 * time.Second)
	defer s.wait(3 * time.Second)
	return &clusterpb.RestoreBasis{TakenUs: s.now.UnixMicro()}
}

// takenBeforeOldDisks is takenNow for a shard whose nodes later start on old disks, and so begin a generation.
func (s *service) takenBeforeOldDisks() *clusterpb.RestoreBasis {
	basis := s.takenNow()
	basis.LostUs = s.now.Add(time.Hour).UnixMicro()
	return basis
}

func wantOutcomes(t *testing.T, pairs ...string) {
	t.Helper()
	for i := 0; i < len(pairs); i += 2 {
		if pairs[i] != pairs[i+1] {
			t.Errorf("offer %d ends as %q, want %q", i/2+1, pairs[i], pairs[i+1])
		}
	}
}

func TestAShardThatKeptItsDisksTakesOnlySettingsThatAreNewerThanItsOwn(t *testing.T) {
	s := newService(t)
	s.upgrade()
	first := s.takenNow()
	s.term.pendingBatch.Save("r", mustMarshal(&logpb.Saved{Metadata: "on the disk"}))
	sound, older, last := s.takenNow(), s.takenBeforeOldDisks(), s.takenBeforeOldDisks()
	wantOutcomes(t,
		s.offer(sound, "r", "missed a slow commit"), "kept: on the disk",
		s.offer(last, "absent", "last"), "left_out: ",
		s.offer(&clusterpb.RestoreBasis{Missing: true}, "absent", "last"), "saved: last",
		s.offer(first, "r", "first"), "kept: on the disk",
		s.offer(older, "r", "older"), "saved: older",
		s.offer(last, "r", "last"), "saved: last",
		s.offer(last, "r", "last"), "not_needed: last",
		s.offer(older, "r", "older"), "kept: last")
}

// An old disk has a log of the room, whose end then renews the settings' expiry.
func TestOldSettingsGrowNoNewerByBeingUsed(t *testing.T) {
	for name, dated := range map[string]func(setUs, nowUs int64) *logpb.Timeline{
		"version 6": func(setUs, _ int64) *logpb.Timeline { return &logpb.Timeline{Configured: &logpb.Moment{TimeUs: setUs}} },
		"a moderator has changed a meeting": func(setUs, nowUs int64) *logpb.Timeline {
			return &logpb.Timeline{SavedUs: setUs, Configured: &logpb.Moment{TimeUs: nowUs}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, workers := withStandby(t)
			s.upgrade()
			s.startMeeting(workers[0])
			s.term.save("r", &logpb.Saving{Saved: &logpb.Saved{Metadata: "on the disk"}})
			setUs := s.now.UnixMicro()
			basis := s.takenBeforeOldDisks()
			wantOutcomes(t, s.offer(basis, "r", "backup"), "has_log: on the disk")

			claim := s.table.Room("r").Claim
			owner := roomlog.Writer{Room: "r", Epoch: claim.GetEpoch(), Worker: claim.GetOwner().GetId()}
			s.term.bequeath(owner, dated(setUs, s.now.UnixMicro()))
			if err := s.term.pendingBatch.Delete(owner); err != nil {
				t.Fatal(err)
			}
			s.commit()
			wantOutcomes(t, s.offer(basis, "r", "backup"), "saved: backup")
		})
	}
}

func TestOnlyADeletionSinceTheLossOutranksMissing(t *testing.T) {
	s := newService(t)
	s.upgrade()
	deletion := &logpb.Saving{Remember: true}
	s.term.save("before the backup", deletion)
	basis := s.takenNow()
	s.term.save("before the loss", deletion)
	basis.LostUs, basis.Emptied = s.takenNow().TakenUs, true
	s.term.save("since the loss", deletion)
	s.term.takeBackSaved("handed back", nil)
	missing := proto.CloneOf(basis)
	missing.Missing = true
	wantOutcomes(t,
		s.offer(basis, "before the backup", "m"), "saved: m",
		s.offer(basis, "before the loss", "m"), "left_out: ",
		s.offer(missing, "before the loss", "m"), "saved: m",
		s.offer(missing, "since the loss", "m"), "kept: ",
		s.offer(basis, "handed back", "m"), "saved: m")
}

func TestTombstonesHaveASpaceOfTheirOwnAndARestoreKnowsWhenThatRanOut(t *testing.T) {
	s := newService(t)
	s.upgrade()
	basis := s.takenNow()
	basis.LostUs, basis.Emptied = basis.TakenUs, true
	s.term.save("first", &logpb.Saving{Remember: true})
	s.commit()
	if saved, tombstones := s.table.SavedSize(), s.table.TombstoneSize(); saved != 0 || tombstones == 0 {
		t.Errorf("saved rooms take %d bytes, and tombstones %d", saved, tombstones)
	}
	s.term.SetSpace(Space{TombstonesFull: true})
	s.term.save("second", &logpb.Saving{Remember: true})
	if s.term.pendingBatch.DeletedUs("second") != 0 {
		t.Error("there is another tombstone")
	}
	wantOutcomes(t, s.offer(basis, "first", "m"), "kept: ", s.offer(basis, "second", "m"), "left_out: ")
}

func TestARestoreAddsNothingToSavedRoomsThatAreFull(t *testing.T) {
	s := newService(t)
	s.upgrade()
	s.term.pendingBatch.Save("r", mustMarshal(&logpb.Saved{Metadata: "old"}))
	basis := s.takenNow()
	basis.Missing = true
	s.term.SetSpace(Space{SavedFull: true})
	wantOutcomes(t, s.offer(basis, "absent", ""), "full: ", s.offer(basis, "r", "longer"), "full: old", s.offer(basis, "r", "new"), "saved: new")
}

func TestAWorkerThatDiesInAnOutageIsNotBilledForIt(t *testing.T) {
	t.Run("under a new leader", func(t *testing.T) { billAfterOutage(t, true) })
	t.Run("under one that stood still", func(t *testing.T) { billAfterOutage(t, false) })
}

func billAfterOutage(t *testing.T, newTerm bool) {
	s, workers := withStandby(t)
	s.startMeeting(workers[0])
	began := s.now
	s.conclude()
	s.now = s.now.Add(time.Hour)
	if newTerm {
		s.term = New(s.now, s.table, Config{Retention: time.Minute, Outage: time.Hour})
	}
	s.term.Begin(s.now, s.now.UnixMicro())
	for led := time.Second; s.table.Room("r").Claim.GetEpoch() == 1; led += s.step {
		if led > time.Minute {
			t.Fatal("the room has no new owner")
		}
		s.view[0].Silence = led // A leader counts only the silence that it has listened to.
		s.conclude()
		s.beginNext()
	}

	state := room.Restore(new(logpb.State))
	state.Claim(&logpb.Claim{Epoch: 1})
	state.Add(room.Open(room.Version))
	state.Add(&logpb.Entry{Event: &signalpb.Event{Kind: &signalpb.Event_Joined{Joined: &signalpb.Participant{Id: 1, Identity: "ada"}}}})
	usage := &logpb.Usage{DownlinkRate: 1000, ToMs: began.Add(-10 * time.Second).UnixMilli()}
	state.Add(&logpb.Entry{Detail: &logpb.Entry_Tallies{Tallies: &logpb.Tallies{Tallies: []*logpb.Tally{{Participant: 1, Usage: usage}}}}})
	state.Claim(s.table.Room("r").Claim)
	if got := state.Member(1).GetTally().GetUsage().GetDownlink(); got < 9000 || got > 11_000 {
		t.Errorf("10 s at 1,000 bytes a second, and an outage, are billed as %d", got)
	}
}

func TestSettingsAreKeptWithTheirDateWhileTheirRoomHasALog(t *testing.T) {
	s := newService(t)
	s.term.save("r", &logpb.Saving{Saved: &logpb.Saved{Metadata: "m"}, DateUs: 7})
	if got := s.term.savedNow("r"); got.GetTimeline().GetSavedUs() != 7 || got.GetMetadata() != "m" {
		t.Errorf("a backup would get {%v}", got)
	}
}
