package plane

import (
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/media/forward"
)

const (
	// surveyInterval is how often a partition with media says how it fares.
	surveyInterval = 100 * time.Millisecond
	// A partition is behind while it has video left over from each turn, or waits for longWait to get one.
	longWait = 25 * time.Millisecond
)

// reading is how a partition fares. It is all that the rest of the plane knows of that.
type reading struct {
	people int
	// rate is its datagrams a second, in and out.
	rate  float64
	quiet bool
	// behind is for how long it has not caught up, and lag the longest that its video has lately waited.
	behind, lag time.Duration
	// steps is how much it sheds, and next the first further step that would take anything away.
	// That is dear to find, and is 0 until it may be needed.
	steps, next int
	// demand is found along with next.
	demand forward.Demand
	// suffering of the measured people who have given feedback lately are short of bandwidth.
	suffering, measured int
}

// gauge makes a partition's readings. Any goroutine may call read.
type gauge struct {
	// surveyed is when the last was made, lag the longest since, and behindSince 0 while the partition keeps up.
	surveyed, lag, behindSince time.Duration
	// recoveredAt is when all that it has shed will be playing again, if it sheds no more.
	recoveredAt time.Duration

	mu   sync.Mutex
	last reading
}

func (g *gauge) read() reading {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.last
}

// noteLag ends a turn that the partition had waited some time for.
func (part *partition) noteLag(waited time.Duration) {
	g := &part.gauge
	backlog, left := part.media.Backlog(part.now())
	if part.cut || !left && waited < longWait {
		g.behindSince = 0
		return
	}
	g.lag = max(g.lag, waited, backlog)
	if g.behindSince == 0 {
		g.behindSince = part.clock
	}
}

// survey makes a reading, if one is due.
func (part *partition) survey() {
	g, now := &part.gauge, part.now()
	span := part.clock - g.surveyed
	if span < surveyInterval {
		return
	}
	// With no media it has few turns, and has nothing to catch up with between two that came late.
	if g.lag > 0 && !part.media.Carries(now) {
		g.lag, g.behindSince = 0, 0
	}
	packets := int(part.traffic.SentPackets+part.traffic.ReceivedPackets) - part.takeFloods(span)
	part.totals.traffic.add(part.traffic)
	r := reading{people: len(part.peers), quiet: part.cut || part.media.Quiet(now), lag: g.lag, steps: int(part.steps.Load())}
	r.rate = g.last.rate + (float64(packets)/span.Seconds()-g.last.rate)*min(span.Seconds()/loadWindow.Seconds(), 1)
	if g.behindSince != 0 && g.lag >= longWait {
		r.behind = part.clock - g.behindSince
	}
	if !r.quiet {
		part.totals.receiverTime.Add(int64(part.media.Receivers()) * int64(min(span, loadWindow)))
		r.suffering, r.measured = part.media.Suffering(now)
		if r.steps > 0 {
			g.recoveredAt = part.clock + restoreTime
		}
		if part.clock < g.recoveredAt || part.plane.triage.strained.Load() || r.rate > part.maxRate() {
			r.next, r.demand = part.media.NextShed(r.steps), part.media.Demand()
		}
	}
	part.media.SetImpaired(part.plane.impaired(part.clock))
	part.traffic, g.surveyed, g.lag = Traffic{}, part.clock, 0
	g.mu.Lock()
	defer g.mu.Unlock()
	g.last = r
}

// takeFloods returns how many datagrams its people have sent in some time beyond their own shares of
// the cap. Shedding the others' video would stop none of those.
func (part *partition) takeFloods(span time.Duration) (excess int) {
	share := int(maxRoomRate * span.Seconds())
	if int(part.traffic.ReceivedPackets) <= share {
		return 0
	}
	for _, p := range part.peers {
		if p.surveyed == part.gauge.surveyed {
			excess += max(p.received-share, 0)
		}
	}
	return excess
}

// count notes a datagram from the client.
func (p *peer) count(size int) {
	part := p.partition
	if p.surveyed != part.gauge.surveyed {
		p.surveyed, p.received = part.gauge.surveyed, 0
	}
	p.received++
	part.traffic.received(size)
}
