package lead

import (
	"testing"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// whilePreparing returns a service in which w2 has been asked to load w1's room.
func whilePreparing(t *testing.T) (s *service, w1, w2 *Peer) {
	s, w1, w2, _ = withRoom(t)
	s.view[0].Heartbeat.Stopping, s.step = true, prepareLimit/4
	s.append(w1, 1, 2, nil)
	s.commit("w1: ack r@2", "w2: prepare r w1/1, 2 records")
	return s, w1, w2
}

func (s *service) prepared(from *Peer, epoch uint64) {
	s.term.Handle(from, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Prepared{Prepared: &clusterpb.Prepared{Room: "r", Epoch: epoch, Position: 2}}})
}

func TestADrainedRoomGoesOnUntilItsSuccessorHasLoadedIt(t *testing.T) {
	s, w1, w2 := whilePreparing(t)
	s.append(w1, 1, 3, nil)
	s.prepared(w1, 1)
	s.prepared(w2, 9)
	s.commit("w1: ack r@3")
	if status := s.term.workerStatus(); status[0].GetRooms() != 1 || status[1].GetRooms() != 0 {
		t.Errorf("the workers are shown as %v", status)
	}
	s.prepared(w2, 1)
	s.commit("g: directory r=w2/2", "w1: revoke r/1 for w2/2", "w2: assign r w2/2 CAUSE_DRAINED, 2 records after 2", "w2: standbys r w2/2>")
}

func TestASuccessorGetsTheWholeLogIfItIsLateOrTheLogWasTrimmed(t *testing.T) {
	s, _, _ := whilePreparing(t)
	for range 3 {
		s.commit()
	}
	s.commit("g: directory r=w2/2", "w1: revoke r/1 for w2/2", "w2: assign r w2/2 CAUSE_DRAINED, 3 records", "w2: standbys r w2/2>")

	s, w1, w2 := whilePreparing(t)
	s.append(w1, 1, 3, nil)
	s.term.Handle(w1, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Snapshot{Snapshot: &clusterpb.Snapshot{Room: "r", Epoch: 1, Position: 3, KeepFrom: 4}}})
	s.prepared(w2, 1)
	s.commit("w1: ack r@3", "g: directory r=w2/2", "w1: revoke r/1 for w2/2", "w2: assign r w2/2 CAUSE_DRAINED, 1 records", "w2: standbys r w2/2>")
}

func TestAnOwnerThatFailsDuringAPreparationIsReplacedAtOnce(t *testing.T) {
	s, _, _ := whilePreparing(t)
	s.view[0].Silence = prepareLimit
	s.commit("g: directory -w1 r=w2/2", "w1: revoke r/1 for w2/2", "w2: assign r w2/2 CAUSE_FAILED, 3 records", "w2: standbys r w2/2>")
}

func TestASuccessorThatFailsDuringAPreparationCostsTheRoomNothing(t *testing.T) {
	s, w1, _ := whilePreparing(t)
	s.view[1].Closed = true
	s.commit("g: directory -w2", "w1: standbys r w1/1>", "w2: standbys r w1/1>")
	for range 8 {
		s.append(w1, 1, 2, nil)
		s.commit("w1: ack r@2")
	}
}

func TestARoomThatEndsOrIsReleasedDuringAPreparationIsNotDrained(t *testing.T) {
	s, w1, w2 := whilePreparing(t)
	s.release(w1, 1, clusterpb.Release_REASON_ENDED)
	s.prepared(w2, 1)
	s.commit("w1: revoke r/1 for nobody", "g: directory r=w0/1", "w2: standbys r /0>")

	s, w1, w2 = whilePreparing(t)
	s.release(w1, 1, clusterpb.Release_REASON_RECLAIM)
	s.prepared(w2, 1)
	s.commit("g: directory r=w2/2", "w1: revoke r/1 for w2/2", "w2: assign r w2/2 CAUSE_RELEASED, 1 records after 2", "w2: standbys r w2/2>")
}
