package store

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
)

// verdictLag is how long after a stall the successor may hear of a verdict that the stall caused.
const verdictLag = time.Second

// stalls tells the verdicts for which the machine gave the store good cause from all others. In virtual time there are none.
type stalls struct {
	mu sync.Mutex
	// late has the times in which each punctual worker was late with a heartbeat.
	late map[uint64][][2]time.Time
	// heard has, by the failed worker and the claim's own time, when a successor first got that claim.
	heard map[uint64]map[int64]time.Time
}

func newStalls() *stalls {
	return &stalls{late: map[uint64][][2]time.Time{}, heard: map[uint64]map[int64]time.Time{}}
}

func (s *stalls) noteLate(worker uint64, from, to time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.late[worker] = append(s.late[worker], [2]time.Time{from, to})
}

func (s *stalls) noteClaim(claim *logpb.Claim, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	worker := claim.GetPrevious().GetId()
	if s.heard[worker] == nil {
		s.heard[worker] = map[int64]time.Time{}
	}
	if _, again := s.heard[worker][claim.GetTimeUs()]; !again {
		s.heard[worker][claim.GetTimeUs()] = now
	}
}

func (s *stalls) explain(claim *logpb.Claim) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	worker := claim.GetPrevious().GetId()
	heard := s.heard[worker][claim.GetTimeUs()]
	during := func(stall [2]time.Time) bool { return heard.After(stall[0]) && heard.Before(stall[1].Add(verdictLag)) }
	return claim.GetCause() == logpb.Claim_CAUSE_FAILED && slices.ContainsFunc(s.late[worker], during)
}

func (s *stalls) befell(worker uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.late[worker]) > 0
}

func TestAStallExcusesOnlyTheVerdictThatItCaused(t *testing.T) {
	began := time.Now()
	for _, c := range []struct {
		worker  uint64
		cause   logpb.Claim_Cause
		after   time.Duration
		excused bool
	}{
		{1, logpb.Claim_CAUSE_FAILED, 350 * time.Millisecond, true},
		{1, logpb.Claim_CAUSE_FAILED, 2 * time.Second, false},
		{1, logpb.Claim_CAUSE_FAILED, -time.Millisecond, false},
		{1, logpb.Claim_CAUSE_RELEASED, 350 * time.Millisecond, false},
		{2, logpb.Claim_CAUSE_FAILED, 350 * time.Millisecond, false},
	} {
		s, claim := newStalls(), &logpb.Claim{Cause: c.cause, Previous: &logpb.Worker{Id: c.worker}}
		s.noteLate(1, began, began.Add(400*time.Millisecond))
		s.noteClaim(claim, began.Add(c.after))
		if s.explain(claim) != c.excused {
			t.Errorf("the stall's excuse is wrong for %+v", c)
		}
	}
}
