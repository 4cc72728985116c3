package socket

import (
	"bytes"

	"github.com/gobwas/ws"
)

const (
	// maxBacklog is how far a client may fall behind before it is cut off. The
	// next message does not count, so that a roster of any size gets through.
	maxBacklog = 4 << 20
	// itemCost stands for a queue entry's memory in the backlog, and partCost for that of each part of its tail.
	itemCost, partCost = 192, 24
	// maxPongs may wait. The oldest then gives way, as RFC 6455 allows in section 5.5.3.
	maxPongs = 16
)

// phase is how far a socket is on its way to being closed.
type phase uint8

const (
	open phase = iota
	// ending: a Close frame is queued or sent, and the client's is awaited.
	ending
	// leaving: no more is expected from the client. The socket closes once its queue is empty.
	leaving
	// abandoned: it closes in its next turn.
	abandoned
)

// item is one frame in the queue: encoded already, in parts, or a feed that can still grow.
type item struct {
	op ws.OpCode
	// key is set for a message that a later one may replace.
	key  uint32
	head []byte
	tail [][]byte
	feed feedMessage
}

// weight takes a tail for shared, and a head for the socket's own.
func (i *item) weight() weight {
	overhead := itemCost + partCost*len(i.tail)
	return i.feed.weight.plus(weight{all: overhead + i.encodedSize(), own: overhead + len(i.head)})
}

func (i *item) encodedSize() int {
	size := len(i.head)
	for _, part := range i.tail {
		size += len(part)
	}
	return size
}

// output is what a socket has yet to send.
type output struct {
	queue      []item
	backlog    weight
	maxBacklog int
	budget     *Budget
	// pongs answer Ping frames, and leave ahead of the queue.
	pongs [][]byte
	// pinged has what to call at the answer to each open Ping frame. Those are numbered, up to lastPing.
	pinged   []func()
	lastPing uint64
	// part and then rest are what remains of a frame that has begun to leave.
	part []byte
	rest [][]byte

	phase  phase
	lagged bool
	// due says that the queue should leave, and serving that a turn is about to look at it.
	due, serving bool
	// blocked says that the last turn's output has not all left.
	blocked bool
	// sweeps counts the calls to Sweep since output last left.
	sweeps int
}

// admit reports whether more may be queued, and cuts off a client that is too far behind.
func (o *output) admit() bool {
	if o.phase == open && o.tooFarBehind() {
		o.lagged = true
		o.abandon()
	}
	return o.phase == open
}

func (o *output) tooFarBehind() bool {
	exceeds := func(w weight) bool { return w.all > o.maxBacklog || w.own > ownShare && o.budget.spent() }
	return exceeds(o.backlog) && exceeds(o.backlog.minus(o.queue[0].weight()))
}

func (o *output) setBacklog(w weight) {
	o.budget.move(o.backlog.own, w.own)
	o.backlog = w
}

// drop empties the queue, but leaves a frame that has begun.
func (o *output) drop() {
	o.queue, o.pongs = nil, nil
	o.setBacklog(weight{})
}

func (o *output) push(i item) {
	o.queue = append(o.queue, i)
	o.setBacklog(o.backlog.plus(i.weight()))
}

func (o *output) abandon() {
	o.drop()
	o.part, o.rest, o.phase = nil, nil, abandoned
}

func (o *output) empty() bool {
	return len(o.queue)+len(o.pongs) == 0 && len(o.part)+len(o.rest) == 0
}

// take moves about a turn's worth of frames into a buffer.
func (o *output) take(buffer []byte) []byte {
	for {
		n := min(len(o.part), max(turnOutput-len(buffer), 0))
		buffer, o.part = append(buffer, o.part[:n]...), o.part[n:]
		if len(o.part) > 0 {
			return buffer
		}
		if len(o.rest) > 0 {
			o.part, o.rest = o.rest[0], o.rest[1:]
			continue
		}
		for _, payload := range o.pongs {
			buffer = append(appendHeader(buffer, ws.OpPong, len(payload)), payload...)
		}
		o.part, o.rest, o.pongs = nil, nil, nil
		if len(o.queue) == 0 {
			o.queue, o.due = nil, false
			return buffer
		}
		next := &o.queue[0]
		if len(buffer) > 0 && len(buffer)+next.feed.weight.all >= turnOutput {
			return buffer
		}
		if next.feed.last != 0 {
			buffer = next.feed.appendFrame(buffer)
		} else {
			buffer, o.part, o.rest = appendHeader(buffer, next.op, next.encodedSize()), next.head, next.tail
		}
		o.setBacklog(o.backlog.minus(next.weight()))
		*next, o.queue = item{}, o.queue[1:]
	}
}

func appendHeader(buffer []byte, op ws.OpCode, length int) []byte {
	w := bytes.NewBuffer(buffer)
	_ = ws.WriteHeader(w, ws.Header{Fin: true, OpCode: op, Length: int64(length)})
	return w.Bytes()
}
