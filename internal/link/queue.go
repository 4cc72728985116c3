package link

import (
	"encoding/binary"

	"google.golang.org/protobuf/proto"
)

const (
	// RoomBudget is how much one room may have waiting for a link before it counts as full.
	RoomBudget = 1 << 20
	// Budget is how much all rooms together may. Past it, each is left only minShare.
	Budget   = 16 << 20
	minShare = 16 << 10

	// writeSize is about the most of the rooms' messages that one write takes, and so
	// the most that a control message finds ahead of it here.
	writeSize = 64 << 10
	// quantum is how many bytes a room may send in each turn.
	quantum = 4 << 10
)

// Queue orders the messages that wait for a link. Control messages go first. Rooms
// share the rest by deficit round robin, and each room's messages keep their order.
// While the link keeps up, it is one buffer. The zero value is ready, for one goroutine.
type Queue struct {
	// next is the framed messages of the next write.
	next []byte
	// flows has the rooms whose messages did not fit in that, and turns their order.
	flows map[string]*flow
	turns []*flow
	// held is the bytes in all flows.
	held int
}

type flow struct {
	room   string
	frames []byte
	// credit falls below zero after a large message, which later turns pay for.
	credit int
}

// Len returns the bytes that are waiting.
func (q *Queue) Len() int { return len(q.next) + q.held }

// Add queues a control message.
func (q *Queue) Add(m proto.Message) (err error) {
	q.next, err = appendFrame(q.next, m)
	return err
}

// addMarked queues a control frame that is no message.
func (q *Queue) addMarked(mark uint32, frame []byte) {
	q.next = append(binary.BigEndian.AppendUint32(q.next, mark|uint32(len(frame))), frame...)
}

// AddFor queues a room's message.
func (q *Queue) AddFor(room string, m proto.Message) (err error) {
	if q.held == 0 && len(q.next) < writeSize {
		return q.Add(m)
	}
	f := q.flows[room]
	if f == nil {
		if q.flows == nil {
			q.flows = map[string]*flow{}
		}
		f = &flow{room: room}
		q.flows[room], q.turns = f, append(q.turns, f)
	}
	before := len(f.frames)
	f.frames, err = appendFrame(f.frames, m)
	q.held += len(f.frames) - before
	return err
}

// Full reports whether a room has used its budget.
func (q *Queue) Full(room string) bool {
	f := q.flows[room]
	return f != nil && (len(f.frames) >= RoomBudget || q.held >= Budget && len(f.frames) >= minShare)
}

// Take returns the next write, and keeps spare, which must be empty, for the one after.
func (q *Queue) Take(spare []byte) (frames []byte) {
	for q.held > 0 && len(q.next) < writeSize {
		q.serveTurn()
	}
	if q.held == 0 {
		q.flows, q.turns = nil, nil
	}
	frames, q.next = q.next, spare
	return frames
}

func (q *Queue) serveTurn() {
	f := q.turns[0]
	q.turns[0], q.turns = nil, q.turns[1:]
	for f.credit += quantum; f.credit > 0 && len(f.frames) > 0; {
		message, rest := Cut(f.frames)
		size := headerSize + len(message)
		q.next, f.frames = append(q.next, f.frames[:size]...), rest
		f.credit, q.held = f.credit-size, q.held-size
	}
	if len(f.frames) == 0 && f.credit >= 0 {
		delete(q.flows, f.room)
	} else {
		q.turns = append(q.turns, f)
	}
}

// Cut splits the first encoded message off a write.
func Cut(frames []byte) (message, rest []byte) {
	end := headerSize + int(binary.BigEndian.Uint32(frames))
	return frames[headerSize:end], frames[end:]
}

// appendFrame leaves the frames as they were if it fails.
func appendFrame(frames []byte, m proto.Message) ([]byte, error) {
	start := len(frames)
	longer, err := proto.MarshalOptions{}.MarshalAppend(append(frames, 0, 0, 0, 0), m)
	if err != nil {
		return frames, err
	}
	binary.BigEndian.PutUint32(longer[start:], uint32(len(longer)-start-headerSize))
	return longer, nil
}
