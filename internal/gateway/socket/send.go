package socket

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/gobwas/ws"

	"github.com/lanternwork/lantern/internal/gateway/feed"
	"github.com/lanternwork/lantern/internal/tick"
)

const (
	// SweepEvery is how often Sweep must be called.
	SweepEvery = time.Second
	// maxLossyBacklog is the backlog over which Offer drops.
	maxLossyBacklog = 64 << 10
)

// Queue adds an encoded ServerMessage, in one or more parts. It
// shares them and never changes them. Like all that is queued, the message waits for a flush.
func (s *Socket) Queue(head []byte, tail ...[]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.output.admit() {
		s.output.push(item{op: ws.OpBinary, head: head, tail: tail})
	}
}

// pong answers a Ping frame.
func (s *Socket) pong(payload []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if o := &s.output; o.phase == open {
		o.pongs = append(o.pongs[max(len(o.pongs)+1-maxPongs, 0):], payload)
		s.flushLocked(tick.Prompt)
	}
}

// Ping sends a Ping frame behind all that is queued. Its Pong frame, or a later one's, has answered called, which must not block.
func (s *Socket) Ping(answered func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if o := &s.output; o.admit() {
		o.pinged, o.lastPing = append(o.pinged, answered), o.lastPing+1
		o.push(item{op: ws.OpPing, head: binary.BigEndian.AppendUint64(nil, o.lastPing)})
		s.flushLocked(tick.Prompt)
	}
}

func (s *Socket) takePong(payload []byte) {
	for _, answered := range s.answeredBy(payload) {
		answered()
	}
}

// answeredBy takes the pings up to the one whose number a Pong frame repeats.
func (s *Socket) answeredBy(payload []byte) (answered []func()) {
	var number uint64
	if _, err := binary.Decode(payload, binary.BigEndian, &number); err != nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	o := &s.output
	if later := o.lastPing - number; later < uint64(len(o.pinged)) {
		count := len(o.pinged) - int(later)
		answered, o.pinged = o.pinged[:count], o.pinged[count:]
	}
	return answered
}

// Replace is Queue for a message that supersedes any with the same key, unless that is 0.
func (s *Socket) Replace(key uint32, encoded []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := &s.output
	if !o.admit() {
		return
	}
	if i := slices.IndexFunc(o.queue, func(i item) bool { return i.key == key && key != 0 }); i >= 0 {
		o.setBacklog(o.backlog.minus(o.queue[i].weight()))
		o.queue = slices.Delete(o.queue, i, i+1)
	}
	o.push(item{op: ws.OpBinary, key: key, head: encoded})
}

// Offer is Queue for a message that is worthless if it is late. It reports whether it took it.
func (s *Socket) Offer(encoded []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := &s.output
	taken := !o.blocked && o.backlog.all < maxLossyBacklog && o.admit()
	if taken {
		o.push(item{op: ws.OpBinary, head: encoded})
	}
	return taken
}

// Account queues the log positions from first to last, with those of their events that are for the client.
// It extends a Feed that has not left yet, so a client that is behind gets fewer and larger messages.
func (s *Socket) Account(epoch, first, last uint64, events feed.Selection) {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := &s.output
	if !o.admit() {
		return
	}
	if n := len(o.queue); n == 0 || !o.queue[n-1].feed.takes(epoch, first, events) {
		o.push(item{op: ws.OpBinary, feed: feedMessage{epoch: epoch, first: first}})
	}
	grown := o.queue[len(o.queue)-1].feed.add(last, events)
	o.setBacklog(o.backlog.plus(grown))
}

// Restamp gives an epoch to the Feeds that have not left yet, and puts them last, so that no older epoch follows them.
func (s *Socket) Restamp(epoch uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var feeds []item
	s.output.queue = slices.DeleteFunc(s.output.queue, func(i item) bool {
		moves := i.feed.last != 0
		i.feed.epoch = epoch
		if moves {
			feeds = append(feeds, i)
		}
		return moves
	})
	s.output.queue = append(s.output.queue, feeds...)
}

// Flush has all that is queued leave.
func (s *Socket) Flush() { s.flush(tick.Prompt) }

// FlushUrgent is Flush ahead of other sockets.
func (s *Socket) FlushUrgent() { s.flush(tick.Urgent) }

// FlushBulk is Flush for what may wait behind other sockets' output.
func (s *Socket) FlushBulk() { s.flush(tick.Bulk) }

func (s *Socket) flush(priority tick.Priority) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.flushLocked(priority)
}

func (s *Socket) flushLocked(priority tick.Priority) {
	o := &s.output
	o.due = !o.empty()
	// A socket that is blocked gets its next turn when there is room.
	if !o.serving && (o.due && !o.blocked || o.phase != open) {
		s.stream.Wake(priority)
	}
}

// End sends what is queued and then last, if that is not nil, and closes the
// socket. It reports whether this was the call that ended it.
func (s *Socket) End(last []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := &s.output
	if o.phase != open {
		return false
	}
	if last != nil {
		o.push(item{op: ws.OpBinary, head: last})
	}
	// Without the closing handshake, a reset could overtake the last message.
	o.push(item{op: ws.OpClose, head: ws.NewCloseFrameBody(ws.StatusNormalClosure, "")})
	o.phase = ending
	s.flushLocked(tick.Urgent) // The client has no session, and does not know it.
	return true
}

// Abandon closes the socket without a word.
func (s *Socket) Abandon() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.output.abandon()
	s.flushLocked(tick.Prompt)
}

// hangUp answers the client's Close frame, or its breach of the protocol.
func (s *Socket) hangUp(status []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := &s.output
	if o.phase == open {
		o.drop()
		o.push(item{op: ws.OpClose, head: slices.Clone(status)})
	}
	o.phase, o.due = max(o.phase, leaving), true
}

// Sweep closes a socket whose client has stopped reading, is too slow over a large message, or has not answered a Close frame.
// It counts calls and not time, so that a gateway that was stopped blames no client for it. Grace is added to each limit.
func (s *Socket) Sweep(grace time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	o, limit := &s.output, closeTimeout
	if s.intakeOverdue(grace) {
		o.abandon()
		s.flushLocked(tick.Prompt)
	}
	if o.blocked {
		limit = writeTimeout
	} else if o.phase == open {
		return
	}
	o.sweeps++
	if time.Duration(o.sweeps)*SweepEvery > limit+grace {
		o.lagged = o.blocked
		o.abandon()
		s.flushLocked(tick.Prompt)
	}
}

// Ending reports that the socket is on its way to being closed.
func (s *Socket) Ending() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.output.phase != open
}

func (s *Socket) setServing() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.output.serving = true
}

// take returns a turn's output, which is none unless the last turn's has left.
func (s *Socket) take(buffer []byte, drained bool) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := &s.output
	o.serving = false
	if drained && o.blocked {
		o.blocked, o.sweeps = false, 0
	}
	if !drained || !o.due {
		return nil
	}
	return o.take(buffer)
}

// wrote ends a turn, and reports whether the connection goes on.
func (s *Socket) wrote(drained bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := &s.output
	o.blocked = !drained
	if drained && o.due {
		s.stream.Wake(tick.Bulk)
	}
	return o.phase < leaving || o.phase == leaving && (!drained || !o.empty())
}
