package plane

import (
	"sync"
	"time"
)

const (
	// A plane or a loop that has not come round to its clock for stuckAfter stops the heartbeats.
	stuckAfter = 150 * time.Millisecond
	// The heartbeats look at the loops every 10 ms. A longer wait between two looks held up the whole
	// process, and counts only as longestLook against a loop. So a starved worker is slow, and not silent.
	longestLook = 20 * time.Millisecond
)

// progress measures for how long the slowest loop has stood still while the rest of the process ran.
type progress struct {
	mu sync.Mutex
	// looked is when it was last measured, and passed when that loop had then last read the clock.
	looked, passed, stood time.Duration
}

// Progressing reports whether the loops have lately come round, or have nothing to do.
func (p *Plane) Progressing() bool {
	oldest := never
	if passed := p.stalls.passed.get(); passed != 0 {
		oldest = passed
	}
	for _, l := range p.loops {
		if passed := l.passed.get(); passed != 0 {
			oldest = min(oldest, passed)
		}
	}
	return p.progress.look(p.now(), oldest) < stuckAfter
}

func (g *progress) look(now, passed time.Duration) (stood time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if passed != g.passed {
		g.passed, g.stood = passed, 0
	}
	g.stood += max(min(now-g.looked, now-passed, longestLook), 0)
	g.looked = now
	return g.stood
}
