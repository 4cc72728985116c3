package lead

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/roomlog"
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

// The whole store restarts twice while the room waits for a worker.
func TestALeaderThatNeverHeardADeadWorkerGoesByTheLeadersBeforeIt(t *testing.T) {
	for name, deadFor := range map[string]time.Duration{"it died long before": 12 * time.Second, "it died with the store": 0} {
		t.Run(name, func(t *testing.T) {
			s, workers := withStandby(t)
			s.startMeeting(workers[0])
			s.term.pendingBatch.Header.Upgrade()
			died, beats := s.now, s.view[1].Heartbeat
			for i := range s.view[1:] {
				s.view[1+i].Heartbeat = nil
			}
			lead := func(length time.Duration, observe func()) {
				for end := s.now.Add(length); ; s.beginNext() {
					observe()
					s.conclude() // This round is idle, and is dropped.
					s.transcript, s.now = nil, s.now.Add(time.Millisecond)
					s.term.Begin(s.now, s.now.UnixMicro())
					s.term.round.changesHeader = true // A leader commits at each of its heartbeats.
					s.conclude()
					s.transcript = nil
					if !s.now.Before(end) {
						break
					}
				}
				s.restartAfter(5 * time.Second)
			}
			lead(deadFor, func() { s.view[0].Closed, s.view[0].Silence = deadFor > 0, s.now.Sub(died) })
			neverHeard := func() { s.view[0] = health.Observation{ID: 1, Silence: s.now.Sub(s.term.woke)} }
			lead(8*time.Second, neverHeard)
			s.view[1].Heartbeat = beats
			s.expectLastRan(died, neverHeard)
		})
	}
}

func (s *service) restartAfter(outage time.Duration) {
	s.now = s.now.Add(outage)
	if err := s.table.Apply(roomlog.Fence(s.table, s.table.Header().Era, s.now.UnixMicro())); err != nil {
		s.Fatal(err)
	}
	s.term = New(s.now, s.table, Config{Retention: time.Minute, Outage: outage})
	s.term.Begin(s.now, s.now.UnixMicro())
}
