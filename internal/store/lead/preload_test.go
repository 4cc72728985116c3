package lead

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// withPreload returns a service in which w2 has been sent w1's room, with no commit.
func withPreload(t *testing.T) (s *service, w1, w2 *Peer) {
	s, w1, w2, _ = withRoom(t)
	s.step = 100 * time.Millisecond
	s.suspect(w2)
	s.sent("w2: prepare r w1/1, 1 records")
	return s, w1, w2
}

func (s *service) suspect(successor *Peer) {
	s.term.sendPreloads([]placement.Successor{{Room: "r", Worker: successor.Hello.GetWorker()}})
}

// dropStandby leaves the room without a standby, whose copy would be kept up to date whatever is suspected.
func (s *service) dropStandby() {
	s.term.pendingBatch.SetStandbys("r", roomlog.Standbys{})
	s.commit()
}

func (s *service) wait(span time.Duration) {
	for range span / s.step {
		s.commit()
	}
}

func TestACrashClaimBringsAStandbyOnlyTheNewerRecords(t *testing.T) {
	s, w1, w2 := withPreload(t)
	s.append(w1, 1, 2, nil)
	s.commit("w1: ack r@2")
	s.suspect(w2)
	s.append(w1, 1, 3, nil)
	s.view[0].Silence = time.Second
	s.commit("w1: ack r@3", "g: directory -w1 r=w2/2", "w1: revoke r/1 for w2/2", "w2: assign r w2/2 CAUSE_FAILED, 3 records after 1", "w2: standbys r w2/2>")
}

func TestAStandbyServesNoLaterEpochAndNoOtherCause(t *testing.T) {
	s, w1, _ := withPreload(t)
	s.release(w1, 1, clusterpb.Release_REASON_RECLAIM)
	s.commit("g: directory r=w1/2", "w1: revoke r/1 for w1/2", "w1: assign r w1/2 CAUSE_RELEASED, 2 records", "w1: standbys r w1/2>w2", "w2: standbys r w1/2>w2")
	s.view[0].Silence = time.Second
	s.commit("g: directory -w1 r=w2/3", "w1: revoke r/2 for w2/3", "w2: assign r w2/3 CAUSE_FAILED, 3 records", "w2: standbys r w2/3>")

	s, _, _ = withPreload(t)
	s.view[0].Heartbeat.Stopping = true
	s.commit("w2: prepare r w1/1, 0 records") // A drain still waits for its answer.
}

func TestAStandbyLapsesWithTimeAndWithASync(t *testing.T) {
	for _, lapse := range []func(*service, *Peer){
		func(s *service, _ *Peer) { s.wait(preloadLifetime) },
		func(s *service, w2 *Peer) {
			s.sync(w2)
			s.commit("w2: all standbys", "w2: synced")
		},
	} {
		s, _, w2 := withPreload(t)
		s.dropStandby()
		lapse(s, w2)
		s.view[0].Silence = time.Second
		s.commit("g: directory -w1 r=w2/2", "w1: revoke r/1 for w2/2", "w2: assign r w2/2 CAUSE_FAILED, 2 records")
	}
}

func TestWrongSuspicionsKeepToABudget(t *testing.T) {
	s, w1, w2 := withPreload(t)
	s.append(w1, 1, 2, make([]byte, preloadBurst*2/3))
	s.commit("w1: ack r@2")
	s.dropStandby()
	suspectAfresh := func(want ...string) {
		t.Helper()
		s.sync(w2) // It then needs the whole log again.
		s.commit("w2: all standbys", "w2: synced")
		s.wait(preloadFresh - s.step)
		s.suspect(w2)
		s.sent(want...)
	}
	suspectAfresh("w2: prepare r w1/1, 2 records")
	suspectAfresh()
	suspectAfresh("w2: prepare r w1/1, 2 records")
}

func (s *service) refreshed(want ...string) {
	s.Helper()
	if !slices.Equal(s.refreshes, want) {
		s.Fatalf("standbys are sent %q, want %q", s.refreshes, want)
	}
	s.refreshes = nil
}

func TestAStandbyIsSentManyRecordsSoonAndAFewLater(t *testing.T) {
	s, workers := withStandby(t)
	s.commit()
	s.refreshed("w2: prepare r w1/1, 1 records")
	acks := "w1: ack"
	for i := range uint64(refreshRecords) {
		s.append(workers[0], 1, 2+i, nil)
		acks += fmt.Sprint(" r@", 2+i)
	}
	s.commit(acks)
	s.append(workers[0], 1, 18, nil)
	s.commit("w1: ack r@18")
	s.refreshed("w2: prepare r w1/1, 16 records")
	s.wait(refreshLatest - time.Second)
	s.refreshed()
	s.wait(3 * refreshLatest)
	s.refreshed("w2: prepare r w1/1, 1 records")
	s.view[0].Silence = time.Second
	s.commit("w1: revoke r/1 for w2/2", "w2: assign r w2/2 CAUSE_FAILED, 1 records after 18", "w2: standbys r w2/2>w3", "w3: standbys r w2/2>w3")
}

// It would otherwise keep the meeting's last messages for as long as the log lasts.
func TestTheStandbyOfAnEndedMeetingIsToldOfATrim(t *testing.T) {
	s, workers := withStandby(t)
	end := &clusterpb.Append{Room: "r", Epoch: 1, Position: 2, Entries: [][]byte{nil}, Ended: true, GuardsDoor: true}
	s.term.Handle(workers[0], &clusterpb.ToStore{Kind: &clusterpb.ToStore_Append{Append: end}})
	s.commit("w1: ack r@2")
	s.wait(refreshLatest)
	s.refreshes = nil
	snapshot := &clusterpb.Snapshot{Room: "r", Epoch: 1, Position: 2, State: []byte("state"), KeepFrom: 3}
	s.term.Handle(workers[0], &clusterpb.ToStore{Kind: &clusterpb.ToStore_Snapshot{Snapshot: snapshot}})
	s.wait(3 * refreshLatest)
	s.refreshed("w2: prepare r w1/1, 0 records")
}

func TestAStandbyIsSentNothingWhileItsClaimCommits(t *testing.T) {
	s, _ := withStandby(t)
	s.view[0].Silence = time.Second
	s.overtake()
	s.overtake()
	s.refreshed()
}

func TestADrainToTheStandbyNeedsOnlyTheNewerRecords(t *testing.T) {
	s, workers := withStandby(t)
	s.commit()
	s.view[0].Heartbeat.Stopping = true
	s.commit("w2: prepare r w1/1, 0 records")
	s.term.Handle(workers[1], &clusterpb.ToStore{Kind: &clusterpb.ToStore_Reload{Reload: &clusterpb.Reload{Room: "r", Epoch: 1}}})
	s.sent("w2: prepare r w1/1, 1 records")
}
