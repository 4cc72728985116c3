package owner

import (
	"sync"
	"time"
)

const (
	// resendWindow is how much backlog a worker sends a new leader for each commit that it hears of.
	resendWindow = 32 << 10
	// resendTimeout moves the queue on if what was sent gets no answer, as when its room was revoked.
	resendTimeout = 100 * time.Millisecond
)

// resendQueue paces the rooms that have uncommitted entries for one shard's new leader.
// Every worker has such a backlog at once, and heartbeats and takeovers would wait behind it.
type resendQueue struct {
	mu      sync.Mutex
	waiting []backlog
	// sent is how much has been let go since the window was last opened, which was at opened.
	sent   int
	opened time.Duration
}

type backlog struct {
	size int
	send func()
}

func (q *resendQueue) add(b backlog, now time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, b)
	if q.sent == 0 {
		q.opened = now
	}
	q.release()
}

// advance opens the window again if the leader has answered, or has been waited for enough.
func (q *resendQueue) advance(answered bool, now time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if answered || now-q.opened > resendTimeout {
		q.sent, q.opened = 0, now
		q.release()
	}
}

func (q *resendQueue) release() {
	for len(q.waiting) > 0 && q.sent < resendWindow {
		next := q.waiting[0]
		q.waiting[0], q.waiting = backlog{}, q.waiting[1:]
		q.sent += next.size
		next.send()
	}
}
