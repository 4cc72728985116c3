package gateway

import (
	"cmp"
	"sync"
	"time"
)

// An undecided call is remembered for between one and two generations. Each ends by its age, or its size.
const generationAge, generationSize = 30 * time.Minute, 1 << 16

// undecidedCalls has the meeting of each admin call with an idempotency key that no log is known to
// have. Only that keeps its repeat out of the next meeting, if the first try reached no owner or found no meeting.
type undecidedCalls struct {
	mu sync.Mutex
	// These give an epoch of the meeting, by the command's id.
	young, old map[uint64]uint64
	youngSince time.Time
}

// meeting returns 0 for a call that is not remembered.
func (u *undecidedCalls) meeting(id uint64) uint64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.age()
	return cmp.Or(u.young[id], u.old[id])
}

func (u *undecidedCalls) remember(id, epoch uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.age()
	u.young[id] = epoch
}

func (u *undecidedCalls) forget(id uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.young, id)
	delete(u.old, id)
}

func (u *undecidedCalls) age() {
	age := time.Since(u.youngSince)
	if age >= 2*generationAge {
		u.young = nil
	}
	if age >= generationAge || len(u.young) >= generationSize {
		u.old, u.young, u.youngSince = u.young, map[uint64]uint64{}, time.Now()
	}
}
