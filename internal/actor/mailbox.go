// Package actor has what the worker's long-lived goroutines share: a queue to
// talk through, a watchdog, a cheap sleep, and ways to keep a panic to the room that caused it.
package actor

import "sync"

// Mailbox is a goroutine's queue. Posting never blocks, so goroutines that post
// to each other cannot deadlock; what they post is bounded by what they were sent.
type Mailbox[T any] struct {
	mu            sync.Mutex
	queued, spare []T
	// taken is what Next has yet to return of the last Take. It is the receiver's alone.
	taken []T
	// Filled has a value if anything was posted since it was last received from.
	Filled chan struct{}
}

// NewMailbox returns an empty Mailbox.
func NewMailbox[T any]() *Mailbox[T] { return &Mailbox[T]{Filled: make(chan struct{}, 1)} }

// Post adds an item. Any goroutine may call it.
func (m *Mailbox[T]) Post(item T) {
	m.PostQuietly(item)
	Signal(m.Filled)
}

// PostQuietly is Post for an item that can wait until the receiver wakes for another reason.
func (m *Mailbox[T]) PostQuietly(item T) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.queued = append(m.queued, item)
}

// Take returns all that is queued. The slice is good until the next call.
func (m *Mailbox[T]) Take() []T {
	clear(m.spare)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.queued, m.spare = m.spare[:0], m.queued
	return m.spare
}

// Next returns the oldest item, for a receiver that may not have time for all. Such a receiver never calls Take.
func (m *Mailbox[T]) Next() (item T, found bool) {
	if len(m.taken) == 0 {
		m.taken = m.Take()
	}
	found = len(m.taken) > 0
	if found {
		item, m.taken = m.taken[0], m.taken[1:]
	}
	return item, found
}

// Empty reports whether nothing is queued. Only the receiver may call it.
func (m *Mailbox[T]) Empty() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.queued)+len(m.taken) == 0
}

// Signal fills a channel that has room for one value, unless it is full.
func Signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
