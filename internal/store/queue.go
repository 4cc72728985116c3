package store

import (
	"sync"

	"github.com/lanternwork/lantern/internal/store/lead"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// queueLength is about 40 ms of writes at peak.
	queueLength = 8 << 10
	// blockSize is how much space for encoded requests is allocated at a time.
	blockSize = 256 << 10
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

// queue carries requests from many links to the leader, which takes them all at
// once. A full channel would have the leader wake a sender for each request that
// it took, and so slow it down just when it is behind.
type queue struct {
	// work is signalled when the queue stops being empty.
	work chan<- struct{}

	mu       sync.Mutex
	requests []request
	// block holds encoded requests side by side, in the order that the leader reads them.
	block []byte
	open  bool
	// taken is set while the queue is full, and closed when it is emptied.
	taken chan struct{}
}

// push copies a request, or drops it if this node does not lead: the next Pulse
// makes its sender repeat it. If the queue is now full, the caller must wait on
// the result before it pushes again.
func (q *queue) push(r request) <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.open {
		return nil
	}
	if len(r.encoded) > cap(q.block)-len(q.block) {
		q.block = make([]byte, 0, max(blockSize, len(r.encoded)))
	}
	q.block = append(q.block, r.encoded...)
	r.encoded = q.block[len(q.block)-len(r.encoded):]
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
