package handoff

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// precopyWindow is how many bytes of pre-copies a worker has on their way, to all its successors. It is
// the most that a handoff state or a relayed packet finds ahead of it: 4 ms at 1 Gbit/s.
const precopyWindow = 512 << 10

// A link that has been idle for coolsAfter takes about coldWindow in a round trip, and TCP doubles that with each. For a
// successor that is further than farAway the window opens in step, so a handoff state never waits behind pre-copies for TCP.
const coldWindow, coolsAfter, farAway = 12 << 10, 200 * time.Millisecond, 20 * time.Millisecond

// precopyQueue sends large pre-copies piece by piece, as successors answer. A screen's holds over a megabyte,
// and would keep rooms that are already cut waiting. Any goroutine may use it.
type precopyQueue struct {
	mu       sync.Mutex
	inFlight int
	waiting  []*precopy
	// warmth is how many bytes have been answered since the links were last idle, and used is when they last carried any.
	warmth int
	used   time.Duration
}

func (q *precopyQueue) window(p *precopy) int {
	if !p.far {
		return precopyWindow
	}
	return min(coldWindow+q.warmth, precopyWindow)
}

// spare returns how many bytes the links would take at once, besides a handoff state.
func (q *precopyQueue) spare(p *precopy, now time.Duration) int {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.inFlight == 0 && now-q.used > coolsAfter {
		q.warmth = 0
	}
	return q.window(p) / 2
}

// precopy is one room's place in the queue, whose lock guards it.
type precopy struct {
	stream Conn
	far    bool
	pieces [][]byte
	// unanswered has the size of each message that the successor has yet to answer.
	unanswered []int
}

func (q *precopyQueue) add(p *precopy, pieces [][]byte) {
	q.mu.Lock()
	defer q.mu.Unlock()
	p.pieces, q.waiting = pieces, append(q.waiting, p)
	q.pump()
}

// keepAlive sends an empty piece, unless another is on its way, so that the successor goes on waiting.
func (q *precopyQueue) keepAlive(p *precopy) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(p.unanswered) == 0 {
		q.send(p, nil)
	}
}

// answered takes the successor's answer to a message, and reports whether that was the last piece.
func (q *precopyQueue) answered(p *precopy, now time.Duration) (crossed bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(p.unanswered) == 0 {
		return false
	}
	size := p.unanswered[0]
	p.unanswered, q.inFlight = p.unanswered[1:], q.inFlight-size
	q.warmth, q.used = min(q.warmth+size, precopyWindow), now
	q.pump()
	return size > 0 && len(p.unanswered)+len(p.pieces) == 0
}

func (q *precopyQueue) drop(p *precopy) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, size := range p.unanswered {
		q.inFlight -= size
	}
	p.pieces, p.unanswered, q.waiting = nil, nil, slice.Without(q.waiting, p)
	q.pump()
}

// pump serves the room with the least left to send. What its publishers send while it waits makes its next pre-copy.
func (q *precopyQueue) pump() {
	for len(q.waiting) > 0 {
		p := slices.MinFunc(q.waiting, func(a, b *precopy) int { return cmp.Compare(len(a.pieces), len(b.pieces)) })
		if q.inFlight >= q.window(p) {
			return
		}
		q.send(p, p.pieces[0])
		p.pieces[0], p.pieces = nil, p.pieces[1:]
		if len(p.pieces) == 0 {
			q.waiting = slice.Without(q.waiting, p)
		}
	}
}

func (q *precopyQueue) send(p *precopy, piece []byte) {
	p.unanswered, q.inFlight = append(p.unanswered, len(piece)), q.inFlight+len(piece)
	p.stream.Send(&clusterpb.Handoff{Kind: &clusterpb.Handoff_Precopy{Precopy: &clusterpb.Parts{Encoded: [][]byte{piece}}}})
}
