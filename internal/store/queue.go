package store

import (
	"sync"

	"github.com/lanternwork/lantern/internal/store/lead"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// queueLength is about 40 ms of writes at peak.
const queueLength = 8 << 10

type request struct {
	from    *lead.Peer
	message *clusterpb.ToStore
}

// queue carries requests from many links to the leader, which takes them all at
// once. A full channel would have the leader wake a sender for each request that
// it took, and so slow it down just when it is behind.
type queue struct {
	// work is signalled when the queue stops being empty.
	work chan<- struct{}

	mu       sync.Mutex
	requests []request
	open     bool
	// taken is set while the queue is full, and closed when it is emptied.
	taken chan struct{}
}

// push adds a request, or drops it if this node does not lead: the next Pulse
// makes its sender repeat it. If the queue is now full, the caller must wait on
// the result before it pushes again.
func (q *queue) push(r request) <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.open {
		return nil
	}
	q.requests = append(q.requests, r)
	switch len(q.requests) {
	case 1:
		signal(q.work)
	case queueLength:
		q.taken = make(chan struct{})
	}
	return q.taken
}

// take returns every request, oldest first.
func (q *queue) take() []request {
	q.mu.Lock()
	defer q.mu.Unlock()
	requests := q.requests
	if len(requests) == 0 {
		return nil
	}
	q.requests = make([]request, 0, len(requests))
	if q.taken != nil {
		close(q.taken)
		q.taken = nil
	}
	return requests
}

// setOpen starts queueing, or stops and drops what is there.
func (q *queue) setOpen(open bool) {
	q.mu.Lock()
	q.open = open
	q.mu.Unlock()
	if !open {
		q.take()
	}
}
