package socket

import (
	"sync"
	"time"
)

const (
	// A message of up to smallMessage bytes needs no reservation. All larger ones that are coming in may have maxIntake together.
	smallMessage, maxIntake = 8 << 10, 128 << 20
	// A socket that is refused one asks again after intakePause, and one that has it must finish its message within intakeTimeout.
	intakePause, intakeTimeout = 100 * time.Millisecond, 30 * time.Second
)

// intake bounds the memory of the messages that have begun to arrive. Each reserves its whole size, so that all
// which are being read can end. A room gets no more than is still free, so that it always leaves space for others.
type intake struct {
	mu     sync.Mutex
	all    int
	byRoom map[string]int
}

// Reserve sets memory aside for a message to a room, until its Release. It reports false if that must wait.
func (b *Budget) Reserve(room string, size int) bool {
	if size <= smallMessage {
		return true
	}
	in := &b.intake
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.byRoom[room]+size > maxIntake-in.all-size {
		return false
	}
	if in.byRoom == nil {
		in.byRoom = map[string]int{}
	}
	in.all, in.byRoom[room] = in.all+size, in.byRoom[room]+size
	return true
}

// Release undoes a Reserve.
func (b *Budget) Release(room string, size int) {
	if size <= smallMessage {
		return
	}
	in := &b.intake
	in.mu.Lock()
	defer in.mu.Unlock()
	in.all, in.byRoom[room] = in.all-size, in.byRoom[room]-size
	if in.byRoom[room] == 0 {
		delete(in.byRoom, room)
	}
}

// reservation is what a socket has set aside for one of its messages, which are numbered.
type reservation struct {
	room          string
	message, size int
}

// reserve follows the message that is coming in, and reports whether more of it may be read.
func (s *Socket) reserve() bool {
	wanted := reservation{s.room, s.input.messages, s.input.expected()}
	if wanted.size <= smallMessage {
		wanted = reservation{}
	}
	if wanted == s.reserved {
		return true
	}
	s.release()
	if !s.output.budget.Reserve(wanted.room, wanted.size) {
		return false
	}
	s.setReserved(wanted)
	return true
}

func (s *Socket) release() {
	s.output.budget.Release(s.reserved.room, s.reserved.size)
	s.setReserved(reservation{})
}

func (s *Socket) setReserved(r reservation) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reserved, s.reservedFor = r, 0
}

// intakeOverdue counts one sweep. It needs the lock.
func (s *Socket) intakeOverdue(grace time.Duration) bool {
	s.reservedFor += SweepEvery
	return s.reserved.size > 0 && s.reservedFor > intakeTimeout+grace
}
