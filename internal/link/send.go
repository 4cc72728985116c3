package link

import (
	"encoding/binary"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"
)

const (
	// FullBacklog is the backlog at which TrySend refuses.
	FullBacklog = 4 << 20
	// maxBacklog is how much a peer may leave unread before it is cut off.
	maxBacklog = 2 * MaxMessage
)

// ErrBacklog ends a link whose peer stopped reading.
var ErrBacklog = errors.New("link: the peer is not reading")

// output is what a link has yet to send.
type output struct {
	queued []byte
	// due is when queued should leave, or zero for at once.
	due time.Time
	// writing is the size of the write in progress.
	writing int
	gap     time.Duration
	// hurry exempts the next write from the gap.
	hurry bool
}

// Send queues a message and never waits for the network. The caller may reuse
// m at once. A failure ends the link, which Receive then reports.
func (c *Conn) Send(m proto.Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue(m, time.Time{})
}

// SendWithin is Send for a message that may wait a little, to share a packet with
// later ones. It keeps its place, and leaves early if a later one is more urgent.
func (c *Conn) SendWithin(m proto.Message, wait time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue(m, time.Now().Add(wait))
}

// TrySend is Send for a producer that can slow down. It queues nothing, and
// returns false, if the link has a FullBacklog or has ended.
func (c *Conn) TrySend(m proto.Message) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.output.backlog() >= FullBacklog {
		return false
	}
	c.queue(m, time.Time{})
	return c.err == nil
}

// Backlog returns the bytes that the network has yet to take.
func (c *Conn) Backlog() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.output.backlog()
}

func (o *output) backlog() int { return len(o.queued) + o.writing }

// Pace keeps the link's writes at least gap apart. A write costs both ends far
// more than the bytes in it. A message after a lull still leaves at once.
func (c *Conn) Pace(gap time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.output.gap = gap
}

// Hurry has what is queued leave without waiting for the link's pace.
func (c *Conn) Hurry() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.output.queued) > 0 {
		c.output.hurry = true
		c.wakeWriter()
	}
}

func (c *Conn) queue(m proto.Message, due time.Time) {
	if c.err != nil {
		return
	}
	out := &c.output
	header := len(out.queued)
	queued, err := proto.MarshalOptions{}.MarshalAppend(append(out.queued, 0, 0, 0, 0), m)
	if err == nil && len(queued) > maxBacklog {
		err = ErrBacklog
	}
	if err != nil {
		c.failLocked(err)
		return
	}
	binary.BigEndian.PutUint32(queued[header:], uint32(len(queued)-header-headerSize))
	out.queued = queued
	if header == 0 || due.Before(out.due) {
		out.due = due
		c.wakeWriter()
	}
}

func (c *Conn) wakeWriter() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// write sends whatever has queued up in one call, so batches grow with load.
func (c *Conn) write() {
	var spare []byte
	var wrote time.Time
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		batch, wait := c.take(spare, wrote)
		if batch == nil {
			var ripe <-chan time.Time
			if wait > 0 {
				timer.Reset(wait)
				ripe = timer.C
			}
			select {
			case <-c.wake:
			case <-ripe:
			case <-c.done:
				return
			}
			continue
		}
		if _, err := c.conn.Write(batch); err != nil {
			_ = c.fail(err)
			return
		}
		if spare, wrote = batch[:0], time.Now(); cap(spare) > keptBuffer {
			spare = nil
		}
	}
}

// take swaps the queue for a spare buffer if it is time to write. Otherwise it
// returns how long that will take, or 0 if the queue is empty.
func (c *Conn) take(spare []byte, wrote time.Time) (batch []byte, wait time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	out := &c.output
	if out.writing = 0; len(out.queued) == 0 {
		return nil, 0
	}
	if out.gap > 0 && !out.hurry {
		wait = time.Until(wrote.Add(out.gap))
	}
	if !out.due.IsZero() {
		wait = max(wait, time.Until(out.due))
	}
	if wait > 0 {
		return nil, wait
	}
	batch, out.queued, out.writing, out.hurry = out.queued, spare, len(out.queued), false
	return batch, 0
}
