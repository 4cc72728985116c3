package lead

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// expectLastRan runs rounds until room r has its second owner, and checks until when the claim says that the first ran.
func (s *service) expectLastRan(want time.Time, eachRound func()) {
	s.Helper()
	for end := s.now.Add(time.Minute); s.table.Room("r").Claim.GetEpoch() == 1; s.beginNext() {
		if s.now.After(end) {
			s.Fatal("the room has no new owner")
		}
		eachRound()
		s.conclude()
		s.transcript = nil
	}
	if early := want.Sub(time.UnixMicro(s.table.Room("r").Claim.GetLastRanUs())); early.Abs() > s.step {
		s.Errorf("the claim's time for the last owner is %v early", early)
	}
}

func TestAClaimThatWaitsForAWorkerTellsWhenTheLastOneDied(t *testing.T) {
	s, workers := withStandby(t)
	s.startMeeting(workers[0])
	died, beats := s.now, s.view[0].Heartbeat
	s.expectLastRan(died, func() {
		s.view[0].Closed, s.view[0].Silence = true, s.now.Sub(died)
		s.view[1].Heartbeat, s.view[2].Heartbeat = nil, nil
		if s.now.Sub(died) > 20*time.Second {
			s.view[1].Heartbeat = beats
		}
	})
}

func TestAClaimThatWaitsForAWorkerTellsWhenTheRoomWasGivenUp(t *testing.T) {
	s, workers := withStandby(t)
	s.startMeeting(workers[0])
	released, beats := s.now, s.view[0].Heartbeat
	s.release(workers[0], 1, clusterpb.Release_REASON_PANICKED)
	s.expectLastRan(released, func() {
		for i := range workers {
			s.view[i].Heartbeat = nil
			if s.now.Sub(released) > 20*time.Second {
				s.view[i].Heartbeat = beats
			}
		}
	})
}

// Its worker runs, but left the room at some time in the hour that the disks have lost.
func TestARoomOnAnOldDiskIsNotBilledForTheDisksAge(t *testing.T) {
	s, workers := withStandby(t)
	s.startMeeting(workers[0])
	copied := s.now
	s.conclude()
	s.now = s.now.Add(time.Hour)
	s.term = New(s.now, s.table, Config{Retention: time.Minute, Outage: time.Hour, Lineage: 2})
	s.term.Begin(s.now, s.now.UnixMicro())
	s.expectLastRan(copied, func() {
		if s.now.Sub(copied) > time.Hour+3*time.Second {
			s.sync(workers[0])
		}
	})
}

func TestALeaderThatNeverHeardADeadWorkerHasNothingEstimated(t *testing.T) {
	s, workers := withStandby(t)
	s.startMeeting(workers[0])
	s.conclude()
	s.term = New(s.now, s.table, Config{Retention: time.Minute, Outage: time.Second})
	s.term.Begin(s.now, s.now.UnixMicro())
	began := s.now
	s.expectLastRan(time.UnixMicro(0), func() { s.view[0] = health.Observation{ID: 1, Silence: s.now.Sub(began)} })
}
