package lead

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestAShardThatKeptItsDisksTakesOnlySettingsThatAreNewerThanItsOwn(t *testing.T) {
	s := newService(t)
	s.term.pendingBatch.Header.Upgrade()
	s.term.pendingBatch.Save("r", mustMarshal(&logpb.Saved{Metadata: "on the disk"}))
	written := s.now
	for range 10 {
		s.commit()
	}
	for _, c := range []struct {
		name    string
		taken   time.Time
		missing bool
		want    clusterpb.RestoreRooms_Outcome
	}{
		{"absent", s.now, false, clusterpb.RestoreRooms_OUTCOME_LEFT_OUT},
		{"absent", s.now, true, clusterpb.RestoreRooms_OUTCOME_SAVED},
		{"r", written, true, clusterpb.RestoreRooms_OUTCOME_KEPT},
		{"r", s.now, false, clusterpb.RestoreRooms_OUTCOME_SAVED},
		{"r", s.now, false, clusterpb.RestoreRooms_OUTCOME_NOT_NEEDED},
	} {
		backedUp := &clusterpb.SavedRoom{Room: c.name, Saved: &logpb.Saved{Metadata: "in the backup"}, ExpiresUs: c.taken.Add(roomlog.SavedFor).UnixMicro()}
		asked := call{request: new(clusterpb.ToStore)}
		s.term.restore(&asked, &clusterpb.RestoreRooms{Rooms: []*clusterpb.SavedRoom{backedUp}, TakenUs: c.taken.UnixMicro(), Missing: c.missing})
		has := s.term.savedNow(c.name).GetMetadata() == "in the backup"
		if isLeft := c.want == clusterpb.RestoreRooms_OUTCOME_LEFT_OUT || c.want == clusterpb.RestoreRooms_OUTCOME_KEPT; asked.outcomes[0] != c.want || has == isLeft {
			t.Errorf("%+v: got %v, and the shard has the backup's settings: %t", c, asked.outcomes[0], has)
		}
	}
}

// An old disk has a log of the room, whose end then renews the settings' expiry.
func TestOldSettingsGrowNoNewerByBeingUsed(t *testing.T) {
	s, workers := withStandby(t)
	s.term.pendingBatch.Header.Upgrade()
	s.startMeeting(workers[0])
	s.term.save("r", &logpb.Saving{Saved: &logpb.Saved{Metadata: "on the disk"}})
	configured := &logpb.Moment{TimeUs: s.now.UnixMicro()}
	for range 10 {
		s.commit()
	}
	offer := &clusterpb.RestoreRooms{TakenUs: s.now.UnixMicro(), Rooms: []*clusterpb.SavedRoom{
		{Room: "r", Saved: &logpb.Saved{Metadata: "in the backup"}, ExpiresUs: s.now.Add(roomlog.SavedFor).UnixMicro()},
	}}
	expect := func(want clusterpb.RestoreRooms_Outcome) {
		t.Helper()
		if got := s.term.outcomeOfRestore(offer, offer.GetRooms()[0]); got != want {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	s.commit()
	expect(clusterpb.RestoreRooms_OUTCOME_HAS_LOG)

	claim := s.table.Room("r").Claim
	owner := roomlog.Writer{Room: "r", Epoch: claim.GetEpoch(), Worker: claim.GetOwner().GetId()}
	s.term.bequeath(owner, &logpb.Timeline{Configured: configured})
	if err := s.term.pendingBatch.Delete(owner); err != nil {
		t.Fatal(err)
	}
	s.commit()
	expect(clusterpb.RestoreRooms_OUTCOME_SAVED)

	s.term.save("r", &logpb.Saving{Saved: &logpb.Saved{Metadata: "on the disk"}})
	expect(clusterpb.RestoreRooms_OUTCOME_KEPT)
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
