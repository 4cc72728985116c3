package health

import "time"

// stallMemory is how long a stall is remembered at most. It is remembered for at least half of that.
const stallMemory = 40 * time.Second

// RecentMax is the longest of the stalls that are remembered.
type RecentMax struct {
	// The current period began at since, and the previous one ended then.
	current, previous time.Duration
	since             time.Time
}

// Note records a stall that has just ended.
func (m *RecentMax) Note(now time.Time, length time.Duration) {
	m.age(now)
	m.current = max(m.current, length)
}

// At returns the longest stall that is remembered at a time, or 0.
func (m *RecentMax) At(now time.Time) time.Duration {
	m.age(now)
	return max(m.current, m.previous)
}

func (m *RecentMax) age(now time.Time) {
	switch age := now.Sub(m.since); {
	case age >= stallMemory:
		*m = RecentMax{since: now}
	case age >= stallMemory/2:
		*m = RecentMax{previous: m.current, since: m.since.Add(stallMemory / 2)}
	}
}
