package placement

import "time"

// spell is for how long a condition has held without a break.
type spell struct{ began time.Time }

// track records whether the condition holds now.
func (s *spell) track(now time.Time, holds bool) {
	if !holds {
		s.began = time.Time{}
	} else if s.began.IsZero() {
		s.began = now
	}
}

func (s *spell) holds() bool { return !s.began.IsZero() }

func (s *spell) lasted(now time.Time, d time.Duration) bool {
	return s.holds() && now.Sub(s.began) >= d
}
