package check

import (
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/sim/scenario"
)

const (
	// screenAge is the oldest that a screen's frame may be and still be shown. Late text is better than none.
	screenAge = 5 * time.Second
	// screenSending covers the wait for a screen's next frame, the rest of a page that is leaving, and a keyframe of as much again.
	screenSending = 4 * time.Second
)

// screen records when a shared screen's frames left their publisher. A screen has a frame a second, and one may
// take longer than that to leave, so a viewer is only waiting once the next frame could have reached her.
type screen struct {
	roundTrip time.Duration

	mu         sync.Mutex // No other lock is taken under it.
	departures []departure
}

type departure struct {
	number uint32
	at     time.Duration
}

// Shares declares an acknowledged screen, which is not capturing yet.
func (p *Participant) Shares(track uint32, cadence Cadence) *Source {
	return p.declare(&Source{
		track: track, video: true, cadence: cadence, rates: []int{scenario.ScreenBitrate},
		screen: &screen{roundTrip: p.room.group().Network.RoundTrip()},
	})
}

// Left records that the last packet of a screen's frame has left its publisher.
func (s *Source) Left(number uint32, now time.Duration) {
	s.screen.mu.Lock()
	defer s.screen.mu.Unlock()
	s.screen.departures = append(s.screen.departures, departure{number, now})
}

// reaches returns when a frame after the given one could first have crossed the network, or Never if none has left.
func (s *screen) reaches(after uint32) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := Never
	for _, d := range slices.Backward(s.departures) {
		if d.number <= after {
			break
		}
		at = d.at + s.roundTrip
	}
	return at
}
