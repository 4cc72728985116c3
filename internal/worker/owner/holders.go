package owner

import "time"

// Recordings and agents' jobs are both work that the log gives to one holder at a time, for as long as that shows signs of life.

const (
	// holderSilence is how long a holder may send neither a report nor fresh media, and keep its work.
	holderSilence = 3 * time.Second
	// holderTick is how often a room looks at a holder that may be lost, or asks for one.
	holderTick = TickInterval / 4
)

// signsOfLife are one holder's. A new owner gives each its full time.
type signsOfLife struct {
	// heard is on the awake clock, and media, which is its last fresh packet, on the room's.
	heard, media time.Duration
}

// hearMedia takes the holder's session, or nil.
func (s *signsOfLife) hearMedia(p *person, awake, now time.Duration) {
	if p != nil && p.peer.LastHeard() > s.media {
		s.media = p.peer.LastHeard()
		s.heard = max(s.heard, awake-(now-s.media))
	}
}

func (s *signsOfLife) silent(awake time.Duration) bool { return awake-s.heard > holderSilence }
