package store

import (
	"sync"

	"github.com/lanternwork/lantern/internal/store/lead"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// queueLength is about 40 ms of writes at peak.
	queueLength = 8 << 10
	// keptBytes is the most space for encoded requests that outlives the burst that needed it.
	keptBytes = 4 << 20
)

// request has a message, or else an encoded one that a lead.AppendParser takes.
type request struct {
	from    *lead.Peer
	message *clusterpb.ToStore
	encoded []byte
}

// parse returns the message, which is good until the parser's next use.
func (r *request) parse(parser *lead.AppendParser) *clusterpb.ToStore {
	if r.message != nil {
		return r.message
	}
	return parser.Parse(r.encoded)
}

// requestBuffer keeps encoded requests side by side, in the order that the leader reads them.
type requestBuffer struct {
	requests []request
	bytes    []byte
}

// queue carries requests from many links to the leader, which takes them all at
// once. A full channel would have the leader wake a sender for each request that
// it took, and so slow it down just when it is behind.
type queue struct {
	// work is signalled when the queue stops being empty.
	work chan<- struct{}

	mu sync.Mutex
	// Links fill one tray while the leader works through the other.
	filling, handed requestBuffer
	open            bool
	// taken is set while the queue is full, and closed when it is emptied.
	taken chan struct{}
}

// push copies a request, or drops it if this node does not lead: the next LeaderHeartbeat
// makes its sender repeat it. If the queue is now full, the caller must wait on
// the result before it pushes again.
func (q *queue) push(r request) <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.open {
		return nil
	}
	t := &q.filling
	t.bytes = append(t.bytes, r.encoded...)
	r.encoded = t.bytes[len(t.bytes)-len(r.encoded):]
	t.requests = append(t.requests, r)
	switch len(t.requests) {
	case 1:
		signal(q.work)
	case queueLength:
		q.taken = make(chan struct{})
	}
	return q.taken
}

// take returns every request, oldest first. They are good until the next call,
// and one goroutine at a time may make that.
func (q *queue) take() []request {
	clear(q.handed.requests)
	q.handed = requestBuffer{q.handed.requests[:0], q.handed.bytes[:0]}
	if cap(q.handed.bytes) > keptBytes {
		q.handed.bytes = nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.filling, q.handed = q.handed, q.filling
	if q.taken != nil {
		close(q.taken)
		q.taken = nil
	}
	return q.handed.requests
}

func (q *queue) len() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.filling.requests)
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
