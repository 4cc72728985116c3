package gateway

import (
	"runtime"
	"sync"
)

// The poller's few goroutines serve the sockets and links of all rooms, so none of them may wait for one room's lock.
// What finds the lock taken is left in the room's mail, and a goroutine of the room's own sees to that.

// With maxMail bytes in its mail, a room is congested. Each action counts as actionCost more than its message.
const maxMail, actionCost = 4 << 20, 256

// serializer runs actions one at a time, in the order in which they came. Its zero value is ready.
type serializer struct {
	// lock is held while actions run.
	lock sync.Mutex

	mu   sync.Mutex
	mail []func()
	// size counts the mail until it has run. While helped is set, a goroutine will see to it.
	size   int
	helped bool
}

// post never waits for the lock. It runs the action itself if it can, which spares waking a thread.
// Size is the bytes that the action holds. Whoever may post without end must heed full.
func (s *serializer) post(size int, action func()) {
	s.mu.Lock()
	inline := !s.helped && s.lock.TryLock()
	s.mu.Unlock()
	if !inline {
		s.delegate(size, action)
		return
	}
	defer s.lock.Unlock()
	action()
}

// delegate is post for an action that takes too long for its caller.
func (s *serializer) delegate(size int, action func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mail, s.size = append(s.mail, action), s.size+size+actionCost
	if !s.helped {
		s.helped = true
		go s.help()
	}
}

// await returns when an action has run, after all that was posted before it.
func (s *serializer) await(action func()) {
	s.lock.Lock()
	defer s.lock.Unlock()
	s.mu.Lock()
	mail, size := s.mail, s.size
	s.mail = nil
	s.mu.Unlock()
	for _, earlier := range mail {
		earlier()
	}
	s.mu.Lock()
	s.size -= size
	s.mu.Unlock()
	action()
}

func (s *serializer) help() {
	for more := true; more; runtime.Gosched() {
		s.await(func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			more = len(s.mail) > 0
			s.helped = more
		})
	}
}

func (s *serializer) full() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.size >= maxMail
}
