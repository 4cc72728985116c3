package placement

import "time"

// stallMemory is how long a stall is remembered.
const stallMemory = 30 * time.Second

// RecentMax is the longest of some stalls, for as long as that one is remembered.
type RecentMax struct {
	longest time.Duration
	at      time.Time
}

// Note records a stall that has just ended.
func (m *RecentMax) Note(now time.Time, length time.Duration) {
	if length >= m.At(now) {
		*m = RecentMax{length, now}
	}
}

// At returns the longest stall that is remembered at a time, or 0.
func (m *RecentMax) At(now time.Time) time.Duration {
	if now.Sub(m.at) > stallMemory {
		return 0
	}
	return m.longest
}
