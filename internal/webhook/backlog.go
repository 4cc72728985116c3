package webhook

import "time"

const (
	// An event is given up once it has waited for maxAge under one owner, or has
	// maxQueued others behind it: until then the store keeps all of the room's
	// history from that event on.
	maxAge    = 5 * time.Minute
	maxQueued = 20000

	// With one request at a time for a room, batches are what keeps up with a burst
	// of joins. maxBatchBytes is under the 100 kB that some web frameworks take by default.
	maxBatch      = 100
	maxBatchBytes = 64 << 10
)

// backlog is what one room owes the app, in order: word of a loss, if there was
// one, and then the events. It is not safe for concurrent use.
type backlog struct {
	loss    *pending
	waiting []pending
	// done is the position through which the app has heard of everything.
	done uint64
}

type pending struct {
	Event
	since time.Time
}

func (p pending) position() uint64 { return p.GetEvent().GetPosition() }

// countWhile returns how many of the first events match.
func (b *backlog) countWhile(match func(pending) bool) (n int) {
	for n < len(b.waiting) && match(b.waiting[n]) {
		n++
	}
	return n
}

// overdue returns how many events are past the bounds.
func (b *backlog) overdue(now time.Time) int {
	return max(len(b.waiting)-maxQueued, b.countWhile(func(p pending) bool { return now.Sub(p.since) > maxAge }))
}

// giveUp replaces the first n events, at least one, with word of their loss.
func (b *backlog) giveUp(n int, now time.Time) {
	b.loss = &pending{lossThrough(b.waiting[n-1].Notice), now}
	b.pop(n)
}

// batch returns what to send next: as much as fits in size, but at least one notice.
func (b *backlog) batch(size int) (notices []Event) {
	if b.loss != nil {
		notices, size = append(notices, b.loss.Event), size-sizeInList(b.loss.Notice)
	}
	for _, p := range b.waiting[:min(len(b.waiting), maxBatch-len(notices))] {
		size -= sizeInList(p.Notice)
		if size < 0 && len(notices) > 0 {
			break
		}
		notices = append(notices, p.Event)
	}
	return notices
}

// acknowledge forgets all through a position, and returns how many events that was.
func (b *backlog) acknowledge(position uint64) int {
	b.done = position
	if b.loss != nil && b.loss.position() <= position {
		b.loss = nil
	}
	n := b.countWhile(func(p pending) bool { return p.position() <= position })
	b.pop(n)
	return n
}

func (b *backlog) pop(n int) {
	clear(b.waiting[:n])
	b.waiting = b.waiting[n:]
}
