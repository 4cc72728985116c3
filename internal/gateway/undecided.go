package gateway

import (
	"cmp"
	"sync"
	"time"
)

// An undecided call is remembered for between one and two generations. Each ends by its age, or its size.
const generationAge, generationSize = 30 * time.Minute, 1 << 16

// undecidedCalls has the first try of each admin call with an idempotency key whose answer no log is known
// to have. If that try reached no owner, only this keeps its repeat out of a meeting that has begun since.
type undecidedCalls struct {
	mu sync.Mutex
	// These are by the command's id and digest.
	young, old map[uint64]time.Time
	youngSince time.Time
}

// begin remembers a try unless it has an earlier one. It returns the first, and whether that was another.
func (u *undecidedCalls) begin(id uint64, try time.Time) (first time.Time, repeated bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.age()
	earlier := cmp.Or(u.young[id], u.old[id])
	u.young[id] = cmp.Or(earlier, try)
	return u.young[id], !earlier.IsZero()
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
		u.old, u.young, u.youngSince = u.young, map[uint64]time.Time{}, time.Now()
	}
}
