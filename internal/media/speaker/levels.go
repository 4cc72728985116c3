package speaker

import "time"

// Levels is how loud the speaking holders were at some time.
type Levels struct {
	// Of has each slot's level in -dBov, or 0 if nobody speaks there.
	Of [TalkerSlots]uint32
	at time.Duration
}

// Levels goes with Speaking.
func (s *Selector) Levels(now time.Duration) Levels {
	levels := Levels{at: now}
	for i, track := range s.Speaking(now) {
		if peak, lastPeak := s.talkerSlots[i].peaks(now); track != 0 {
			levels.Of[i] = uint32(max(silence-max(peak, lastPeak), 1))
		}
	}
	return levels
}

// Stale reports that somebody has become clearly louder or quieter, which it does at most once in a window.
func (l Levels) Stale(s *Selector, now time.Duration) bool {
	if now-l.at < window || l.Of == [TalkerSlots]uint32{} {
		return false
	}
	for i, level := range s.Levels(now).Of {
		if max(level, l.Of[i])-min(level, l.Of[i]) >= margin {
			return true
		}
	}
	return false
}
