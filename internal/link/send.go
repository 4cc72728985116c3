package link

import (
	"errors"
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"
)

// maxBacklog is how much a peer may leave unread before it is cut off. Producers
// that heed Full stay far below it.
const maxBacklog = 2 * MaxMessage

// ErrBacklog ends a link whose peer stopped reading.
var ErrBacklog = errors.New("link: the peer is not reading")

// output is what a link has yet to send, and when.
type output struct {
	queue Queue
	// due is when the queue should leave, or zero for at once.
	due time.Time
	// writing is the size of the write in progress.
	writing int
	// gap is the least time between writes, and hurry exempts the next from it.
	gap   time.Duration
	hurry bool
}

// Send queues a control message, which overtakes rooms' messages that are waiting.
// It never waits for the network, and the caller may reuse m at once. A failure of the
// network ends the link, which Receive then reports. A message that cannot be encoded is
// dropped and logged, since the link is shared and its end is evidence against the peer.
func (c *Conn) Send(m proto.Message) { c.SendWithin(m, 0) }

// SendWithin is Send for a message that may wait a little, to share a packet with
// later ones. It keeps its place, and leaves early if a later one is more urgent.
func (c *Conn) SendWithin(m proto.Message, wait time.Duration) {
	c.enqueue(wait, func(q *Queue) error { return q.Add(m) })
}

// SendFor is SendWithin for one of a room's messages. They keep their order, and
// rooms share the link fairly. It drops nothing, so the producer must heed Full.
func (c *Conn) SendFor(room string, m proto.Message, wait time.Duration) {
	c.enqueue(wait, func(q *Queue) error { return q.AddFor(room, m) })
}

// Full reports whether a room has so much waiting that its producer must slow down
// or refuse. It takes no lock while the link keeps up.
func (c *Conn) Full(room string) bool {
	if !c.backedUp.Load() {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.output.queue.Full(room)
}

// Backlog returns the bytes that the network has yet to take.
func (c *Conn) Backlog() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.output.queue.Len() + c.output.writing
}

// Pace keeps the link's writes at least gap apart, unless it has a backlog. A write
// costs both ends far more than the bytes in it. A message after a lull still leaves at once.
func (c *Conn) Pace(gap time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.output.gap = gap
}

// Hurry has what is queued leave without waiting for the link's pace.
func (c *Conn) Hurry() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.output.queue.Len() > 0 {
		c.output.hurry = true
		c.wakeWriter()
	}
}

func (c *Conn) enqueue(wait time.Duration, add func(*Queue) error) {
	var due time.Time
	if wait > 0 {
		due = time.Now().Add(wait)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return
	}
	out := &c.output
	first := out.queue.Len() == 0
	switch err := add(&out.queue); {
	case err != nil:
		slog.Error("dropped a message that cannot be encoded", "peer", c.conn.RemoteAddr(), "error", err)
	case out.queue.Len() > maxBacklog:
		overflows.Inc()
		c.failLocked(ErrBacklog)
	case out.queue.held > 0:
		c.backedUp.Store(true)
		c.wakeWriter()
	case first || due.Before(out.due):
		out.due = due
		c.wakeWriter()
	}
}

func (c *Conn) wakeWriter() {
	if c.driver != nil {
		c.driver.wake()
		return
	}
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// write sends whatever has queued up in one call, so batches grow with load.
func (c *Conn) write() {
	open.Store(c, nil)
	defer open.Delete(c)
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
		spare, wrote = batch[:0], time.Now()
		if cap(spare) > keptBuffer {
			spare = nil
		}
	}
}

// take swaps the next write for a spare buffer if it is time. Otherwise it
// returns how long that will take, or 0 if the queue is empty.
func (c *Conn) take(spare []byte, wrote time.Time) (batch []byte, wait time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.driver != nil {
		return nil, 0
	}
	return c.takeLocked(spare, wrote)
}

func (c *Conn) takeLocked(spare []byte, wrote time.Time) (batch []byte, wait time.Duration) {
	out := &c.output
	out.writing = 0
	if out.queue.Len() == 0 {
		return nil, 0
	}
	if out.gap > 0 && !out.hurry {
		wait = time.Until(wrote.Add(out.gap))
	}
	if !out.due.IsZero() {
		wait = max(wait, time.Until(out.due))
	}
	if wait > 0 && out.queue.held == 0 {
		return nil, wait
	}
	batch = out.queue.Take(spare)
	out.writing, out.hurry = len(batch), false
	c.backedUp.Store(out.queue.held > 0)
	return batch, 0
}
