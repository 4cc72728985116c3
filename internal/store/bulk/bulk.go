// Package bulk sends a leader's large answers: rooms' logs, lists of rooms and
// copies of the directory. They are encoded apart from the commits, and sent in
// parts under one budget, so that acknowledgements and claims never queue behind
// much of them, on a link or on the node's network.
package bulk

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
)

const (
	// PartSize is about the most that a Transfer should put in one message.
	PartSize = 64 << 10
	// Rate is the budget, in bytes a second: under half of what a leader sends its followers at the peak.
	Rate = 16 << 20

	// A topic takes no more transfers once four seconds of the budget wait under it,
	// and the queue none once sixteen do.
	topicLimit = 4 * Rate
	queueLimit = 16 * Rate
	// minCost is what any message counts for, so that the limits bound small transfers too.
	minCost = 512

	// burst is how far sending may run ahead of the budget, so that small messages need no timer.
	burst = 4 * time.Millisecond
	// blockedRetry is how soon links that were backed up are tried again.
	blockedRetry = 2 * time.Millisecond
)

// Link is the sending side of a link.Conn.
type Link interface {
	Send(proto.Message)
	Backlog() int
	Done() <-chan struct{}
}

// Transfer is one answer.
type Transfer struct {
	To Link
	// Call names the transfer to Cancel.
	Call uint64
	// Topic is what it is about, such as a room. Topics get equal turns.
	Topic string
	// Size is about how many bytes it will take.
	Size int
	// Next makes the next message. It runs on the sending goroutine, so it may use
	// only what never changes.
	Next func() (m proto.Message, last bool)
}

// Queue holds the transfers that are under way. It is safe for concurrent use,
// with one sender.
type Queue struct {
	added chan struct{}

	mu sync.Mutex
	// turns has the topics in the order that they are next served.
	turns  []*topic
	topics map[string]*topic
	size   int
}

type topic struct {
	name      string
	transfers []*Transfer
	size      int
}

// NewQueue returns an empty queue.
func NewQueue() *Queue { return &Queue{added: make(chan struct{}, 1), topics: map[string]*topic{}} }

// Busy reports whether a new transfer under a topic would wait too long, and should be refused.
func (q *Queue) Busy(name string) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	t := q.topics[name]
	return q.size >= queueLimit || t != nil && t.size >= topicLimit
}

// Size returns about how many bytes are waiting.
func (q *Queue) Size() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.size
}

// Add queues a transfer behind the others of its topic.
func (q *Queue) Add(transfer Transfer) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.add(transfer)
}

// Replace queues a transfer in place of the others of its topic, which keeps its turn.
func (q *Queue) Replace(transfer Transfer) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if t := q.topics[transfer.Topic]; t != nil {
		q.drop(t, func(*Transfer) bool { return true })
	}
	q.add(transfer)
}

func (q *Queue) add(transfer Transfer) {
	transfer.Size = max(transfer.Size, minCost)
	t := q.topics[transfer.Topic]
	if t == nil {
		t = &topic{name: transfer.Topic}
		q.topics[t.name], q.turns = t, append(q.turns, t)
	}
	t.transfers = append(t.transfers, &transfer)
	t.size += transfer.Size
	q.size += transfer.Size
	select {
	case q.added <- struct{}{}:
	default:
	}
}

// Cancel drops what is left of a link's transfers for a call. None of it is sent once that has returned.
func (q *Queue) Cancel(to Link, call uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, t := range q.turns {
		q.drop(t, func(transfer *Transfer) bool { return transfer.Call == call && transfer.To == to })
	}
}

func (q *Queue) drop(t *topic, unwanted func(*Transfer) bool) {
	t.transfers = slices.DeleteFunc(t.transfers, func(transfer *Transfer) bool {
		if !unwanted(transfer) {
			return false
		}
		t.size -= transfer.Size
		q.size -= transfer.Size
		return true
	})
}

// Run sends until ctx ends.
func (q *Queue) Run(ctx context.Context) {
	var paidUntil time.Time
	for ctx.Err() == nil {
		cost, waiting := q.SendNext()
		now := time.Now()
		if paidUntil.Before(now) {
			paidUntil = now
		}
		paidUntil = paidUntil.Add(cost)

		var added <-chan struct{}
		var due <-chan time.Time
		switch debt := paidUntil.Sub(now); {
		case debt > burst:
			due = time.After(debt - burst/2)
		case cost > 0:
			continue
		case waiting:
			added, due = q.added, time.After(blockedRetry)
		default:
			added = q.added
		}
		select {
		case <-added:
		case <-due:
		case <-ctx.Done():
		}
	}
}

// SendNext sends one message, and returns how much time of the budget that took.
// If it sends none, waiting says whether any is held up by its link.
func (q *Queue) SendNext() (cost time.Duration, waiting bool) {
	t, transfer, waiting := q.choose()
	if transfer == nil {
		return 0, waiting
	}
	m, last := transfer.Next()
	cost = time.Duration(max(proto.Size(m), minCost)) * time.Second / Rate
	q.mu.Lock()
	defer q.mu.Unlock()
	if slices.Contains(t.transfers, transfer) { // It may have been cancelled meanwhile.
		transfer.To.Send(m)
	}
	if last {
		q.drop(t, func(other *Transfer) bool { return other == transfer })
	}
	return cost, true
}

// choose gives the turn to the next topic that has a transfer whose link has space.
func (q *Queue) choose() (_ *topic, _ *Transfer, waiting bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for range len(q.turns) {
		t := q.turns[0]
		q.turns[0], q.turns = nil, q.turns[1:]
		i := slices.IndexFunc(t.transfers, func(transfer *Transfer) bool { return transfer.To.Backlog() < 2*PartSize })
		if i >= 0 && ended(t.transfers[i].To) {
			q.drop(t, func(transfer *Transfer) bool { return ended(transfer.To) })
			i = -1
		}
		if len(t.transfers) == 0 {
			delete(q.topics, t.name)
			continue
		}
		q.turns = append(q.turns, t)
		if i >= 0 {
			return t, t.transfers[i], true
		}
	}
	return nil, nil, len(q.turns) > 0
}

func ended(l Link) bool {
	select {
	case <-l.Done():
		return true
	default:
		return false
	}
}
