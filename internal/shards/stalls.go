package shards

import (
	"sync"
	"time"
)

// lateLook is how overdue a look at a shard must be to show that the process has stood still.
const lateLook = 100 * time.Millisecond

// stalls keeps a process that has stood still from blaming a shard for what it could not hear meanwhile.
// Whichever goroutine wakes first must see that, so the evidence is a look that is overdue, and not one that was taken late.
type stalls struct {
	mu sync.Mutex
	// nextLook is when the shard is next to be looked at, on the Set's uptime. HadQuorum is what was last found.
	nextLook  time.Duration
	hadQuorum bool
	// excusedUntil is when the process will have listened for freshFor since it woke.
	excusedUntil time.Duration
}

// looked takes what is known of the shard now, and when to expect the next look.
func (s *stalls) looked(now time.Duration, hasQuorum bool, wait time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.excusedUntil = s.excuse(now)
	s.nextLook, s.hadQuorum = now+wait, hasQuorum
}

// excuses reports whether it is too soon after a stall to say that the shard has lost its quorum.
func (s *stalls) excuses(now time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return now < s.excuse(now)
}

func (s *stalls) excuse(now time.Duration) (until time.Duration) {
	switch stall := now - s.nextLook; {
	case stall < lateLook:
		return s.excusedUntil
	case s.hadQuorum:
		return now + freshFor
	default: // A process that stalls again and again still comes to a verdict.
		return s.excusedUntil + stall
	}
}
