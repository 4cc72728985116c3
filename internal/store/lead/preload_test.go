package lead

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// withPreload returns a service in which w2 has been sent w1's room, with no commit.
func withPreload(t *testing.T) (s *service, w1, w2 *Peer) {
	s, w1, w2, _ = withRoom(t)
	w2.Hello.Prepares, s.step = true, 100*time.Millisecond
	s.suspect(w2)
	s.sent("w2: prepare r w1/1, 1 records")
	return s, w1, w2
}

func (s *service) suspect(successor *Peer) {
	s.term.sendPreloads([]placement.Successor{{Room: "r", Worker: successor.Hello.GetWorker()}})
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
	s.commit("w1: ack r@3", "g: directory -w1 r=w2/2", "w1: revoke r/1 for w2/2", "w2: assign r w2/2 CAUSE_FAILED, 3 records after 1")
}

func TestAStandbyServesNoLaterEpochAndNoOtherCause(t *testing.T) {
	s, w1, _ := withPreload(t)
	s.release(w1, 1, clusterpb.Release_REASON_RECLAIM)
	s.commit("g: directory r=w1/2", "w1: revoke r/1 for w1/2", "w1: assign r w1/2 CAUSE_RELEASED, 2 records")
	s.view[0].Silence = time.Second
	s.commit("g: directory -w1 r=w2/3", "w1: revoke r/2 for w2/3", "w2: assign r w2/3 CAUSE_FAILED, 3 records")

	s, _, _ = withPreload(t)
	s.view[0].Heartbeat.Stopping = true
	s.commit("w2: prepare r w1/1, 1 records")
}

func TestAStandbyLapsesWithTimeAndWithASync(t *testing.T) {
	for _, lapse := range []func(*service, *Peer){
		func(s *service, _ *Peer) { s.wait(preloadLife) },
		func(s *service, w2 *Peer) {
			s.sync(w2)
			s.commit("w2: synced")
		},
	} {
		s, _, w2 := withPreload(t)
		lapse(s, w2)
		s.view[0].Silence = time.Second
		s.commit("g: directory -w1 r=w2/2", "w1: revoke r/1 for w2/2", "w2: assign r w2/2 CAUSE_FAILED, 2 records")
	}
}

func TestWrongSuspicionsKeepToABudget(t *testing.T) {
	s, w1, w2 := withPreload(t)
	s.append(w1, 1, 2, make([]byte, preloadBurst*2/3))
	s.commit("w1: ack r@2")
	s.wait(preloadFresh)
	s.suspect(w2)
	s.sent("w2: prepare r w1/1, 2 records")
	s.wait(preloadFresh)
	s.suspect(w2)
	s.sent()
	s.wait(preloadFresh)
	s.suspect(w2)
	s.sent("w2: prepare r w1/1, 2 records")
}
