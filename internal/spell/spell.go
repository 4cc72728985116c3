// Package spell times for how long a condition has held without a break.
package spell

import "time"

// Spell is the time for which a condition has held. In its zero value the condition does not hold.
type Spell struct{ began time.Time }

// Track records whether the condition holds now.
func (s *Spell) Track(now time.Time, holds bool) {
	if !holds {
		s.began = time.Time{}
	} else if s.began.IsZero() {
		s.began = now
	}
}

// Holds reports what was last tracked.
func (s *Spell) Holds() bool { return !s.began.IsZero() }

// Began is zero if the condition does not hold.
func (s *Spell) Began() time.Time { return s.began }

// Lasted reports whether the condition has held for d or more.
func (s *Spell) Lasted(now time.Time, d time.Duration) bool {
	return s.Holds() && now.Sub(s.began) >= d
}

// Later returns the later of two times.
func Later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
