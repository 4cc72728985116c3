package webhook

import (
	"slices"
	"sync"
)

// holds order a room's events where no log does: between a meeting that the store has lost and the next one.
type holds struct {
	mu    sync.Mutex
	rooms map[string][]hold
}

type hold struct {
	epoch    uint64
	released chan struct{}
}

// Hold keeps back the events that this worker has for a room's later epochs. Call release once.
func (s *Sender) Hold(room string, epoch uint64) (release func()) {
	h, own := &s.holds, hold{epoch, make(chan struct{})}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.rooms == nil {
		h.rooms = map[string][]hold{}
	}
	h.rooms[room] = append(h.rooms[room], own)
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.rooms[room] = slices.DeleteFunc(h.rooms[room], func(other hold) bool { return other == own })
		if len(h.rooms[room]) == 0 {
			delete(h.rooms, room)
		}
		close(own.released)
	}
}

// before returns a channel that closes when an earlier epoch's hold is released, or nil if there is none.
func (h *holds) before(room string, epoch uint64) <-chan struct{} {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, other := range h.rooms[room] {
		if other.epoch < epoch {
			return other.released
		}
	}
	return nil
}
