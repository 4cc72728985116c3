package lead

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/knownbug"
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
	outage = s.now.Sub(time.UnixMicro(s.table.Header().Time))
	if err := s.table.Apply(roomlog.Fence(s.table, s.table.Header().Era, s.now.UnixMicro())); err != nil {
		s.Fatal(err)
	}
	s.term = New(s.now, s.table, Config{Retention: time.Minute, Outage: outage})
	s.term.Begin(s.now, s.now.UnixMicro())
}

// commitFor runs rounds that all commit, as a leader's do at each of its heartbeats.
func (s *service) commitFor(length time.Duration, observe func()) {
	for end := s.now.Add(length); s.now.Before(end); s.beginNext() {
		observe()
		s.term.round.changesHeader = true
		s.conclude()
		s.transcript = nil
	}
}

// withNoSpare returns a service whose room r has an owner, and a function that brings a worker to take it over.
func withNoSpare(t *testing.T) (s *service, addSpare func()) {
	s, workers := withStandby(t)
	s.startMeeting(workers[0])
	s.term.pendingBatch.Header.Upgrade()
	spare := s.view[1].Heartbeat
	s.step, s.view[1].Heartbeat, s.view[2].Heartbeat = 50*time.Millisecond, nil, nil
	s.commitFor(time.Second, s.hearOwner)
	return s, func() { s.view[1].Heartbeat = spare }
}

func (s *service) hearOwner() {
	s.view[0].Silence, s.view[0].Heartbeat = 0, &clusterpb.Heartbeat{Capacity: 100, TimeUs: s.now.UnixMicro()}
}

// The owner dies while every node is frozen. A node leaves its own stalls out of a silence, and reads old heartbeats when it wakes.
func TestNoLeaderBillsAFrozenStoresTime(t *testing.T) {
	const freeze = 8 * time.Second
	for name, wake := range map[string]func(s *service, observe func()){
		"the leader goes on": func(s *service, _ func()) {
			s.now = s.now.Add(freeze)
			s.beginNext()
		},
		"it commits, and loses its term": func(s *service, observe func()) {
			s.now = s.now.Add(freeze)
			s.beginNext()
			s.commitFor(s.step, observe)
			s.restartAfter(300 * time.Millisecond)
		},
		"the next commits only its fence": func(s *service, _ func()) {
			s.restartAfter(freeze)
			s.restartAfter(300 * time.Millisecond)
		},
	} {
		for _, ranOn := range []time.Duration{0, 3 * time.Second} {
			t.Run(fmt.Sprintf("%s, and the owner ran on for %v", name, ranOn), func(t *testing.T) {
				s, addSpare := withNoSpare(t)
				died, woke := s.now.Add(ranOn), s.now.Add(freeze)
				observe := func() {
					s.view[0].Closed, s.view[0].Silence, s.view[0].Heartbeat.TimeUs = true, s.now.Sub(woke), died.UnixMicro()
				}
				wake(s, observe)
				s.commitFor(4*time.Second, observe)
				addSpare()
				s.expectLastRan(died, observe)
			})
		}
	}
}

// The owner forwards through a long outage. Soon after that it dies together with the whole store.
func TestAnOwnerThatIsHeardAgainIsNoLongerListedAsSilent(t *testing.T) {
	for name, cfg := range map[string]Config{"a plain term": {}, "a roll call": {RollCall: true}} {
		t.Run(name, func(t *testing.T) {
			s, addSpare := withNoSpare(t)
			s.restartAfter(time.Minute)
			cfg.Retention, cfg.Outage = time.Minute, time.Minute
			s.term = New(s.now, s.table, cfg)
			s.beginNext()
			s.commitFor(s.step, func() { s.view[0].Heartbeat = nil })
			s.commitFor(2*s.step, s.hearOwner)
			died := s.now.Add(-s.step)
			s.restartAfter(5 * time.Second)
			addSpare()
			s.expectLastRan(died, func() { s.view[0] = health.Observation{ID: 1, Silence: s.now.Sub(s.term.woke)} })
		})
	}
}

func TestANodeThatWasCutOffFromAnOwnerGoesByTheLastLeader(t *testing.T) {
	s, addSpare := withNoSpare(t)
	heard := s.view[0]
	s.commitFor(time.Minute, s.hearOwner)
	died := s.now.Add(-s.step)
	s.restartAfter(300 * time.Millisecond)
	addSpare()
	s.step = silentAfter
	s.expectLastRan(died, func() {
		heard.Closed, heard.Silence = true, s.now.Sub(time.UnixMicro(heard.Heartbeat.TimeUs))
		s.view[0] = heard
	})
}

// No node runs to hear it, and its room has no standby.
func TestAnOwnerThatDiesWhileTheWholeStoreIsDownIsBilledUntilThen(t *testing.T) {
	knownbug.Expect(t, "the claim's time for the last owner is")
	s, addSpare := withNoSpare(t)
	died := s.now.Add(10 * time.Second)
	s.restartAfter(20 * time.Second)
	addSpare()
	s.expectLastRan(died, func() { s.view[0] = health.Observation{ID: 1, Silence: s.now.Sub(s.term.woke)} })
}
