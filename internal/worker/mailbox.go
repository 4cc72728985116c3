package worker

import (
	"sync"
	"sync/atomic"
)

// mailbox is an actor's queue. Posting never blocks, so actors that post to
// each other cannot deadlock; what they post is bounded by what they were sent.
type mailbox[T any] struct {
	mu            sync.Mutex
	queued, spare []T
	// filled has a value if anything was posted since it was last received from.
	filled chan struct{}
}

func newMailbox[T any]() *mailbox[T] { return &mailbox[T]{filled: make(chan struct{}, 1)} }

func (m *mailbox[T]) post(item T) {
	m.mu.Lock()
	m.queued = append(m.queued, item)
	m.mu.Unlock()
	signal(m.filled)
}

// signal fills a channel that has room for one value, unless it is full.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// take returns all that is queued. The slice is good until the next call.
func (m *mailbox[T]) take() []T {
	clear(m.spare)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.queued, m.spare = m.spare[:0], m.queued
	return m.spare
}

// countdown finds the last of several goroutines to finish.
type countdown struct{ atomic.Int32 }

func (c *countdown) done() bool { return c.Add(-1) == 0 }

func (m *mailbox[T]) empty() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.queued) == 0
}
