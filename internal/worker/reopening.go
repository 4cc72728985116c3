package worker

import (
	"sync"
	"time"
)

const (
	// A worker that was full grows by one person in reopenShare each second, or by minReopenRate
	// people, until it has refused nobody for reopenSpan.
	reopenShare, minReopenRate = 20, 10
	reopenSpan                 = 5 * time.Second
)

// reopening paces joins after a worker was full. Its load shows a second or two late, and
// by then the crowd that was being refused would have overloaded it. Any goroutine may use it.
type reopening struct {
	mu sync.Mutex
	// until is when the pacing ends, and next when it lets the next join in.
	until, next time.Duration
}

// refuses reports whether a worker with some people must turn a join away. The store says until when it is full.
func (r *reopening) refuses(fullUntil time.Duration, people func() int, now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case now < fullUntil || now < r.until && now < r.next:
		r.until = now + reopenSpan
		return true
	case now < r.until:
		// A few may come together, as the members of one meeting do.
		r.next = max(r.next, now-time.Second/2) + time.Second/time.Duration(max(people()/reopenShare, minReopenRate))
	}
	return false
}
