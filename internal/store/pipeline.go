package store

import (
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/store/batchlog"
)

const (
	// maxInFlight commits may be under way at once, and one more for a failed worker's rooms.
	maxInFlight = 3
	// maxInFlightBytes bounds what a claim can find ahead of it on the way to the followers.
	maxInFlightBytes = 1 << 20

	// commitEvery spaces commits, since their cost follows their number. A
	// takeover does not wait for it.
	commitEvery = 3 * time.Millisecond
)

// pipeline is a term's commits that are in flight, and the pace of further ones.
type pipeline struct {
	// flights is oldest first.
	flights []flight
	bytes   int
	// submitted is when the newest began, and latency how long the last to end took.
	submitted time.Time
	latency   time.Duration
}

type flight struct {
	result <-chan batchlog.Result
	size   int
	began  time.Time
	// heartbeat means that the leader's heartbeat is to follow it.
	heartbeat bool
}

func (p *pipeline) push(f flight) {
	p.flights, p.bytes, p.submitted = append(p.flights, f), p.bytes+f.size, f.began
}

// oldest yields the next result, or blocks if nothing is in flight.
func (p *pipeline) oldest() <-chan batchlog.Result {
	if p.empty() {
		return nil
	}
	return p.flights[0].result
}

func (p *pipeline) pop(now time.Time) flight {
	f := p.flights[0]
	p.flights, p.bytes, p.latency = p.flights[1:], p.bytes-f.size, now.Sub(f.began)
	return f
}

func (p *pipeline) empty() bool { return len(p.flights) == 0 }

// full reports whether the next commit must wait for one to end.
func (p *pipeline) full(urgent bool) bool {
	if urgent {
		return len(p.flights) > maxInFlight
	}
	return len(p.flights) >= maxInFlight || p.bytes >= maxInFlightBytes
}

// next returns when the next commit of writes should begin. Slow commits are spread
// out, or the first few milliseconds' writes would take every place.
func (p *pipeline) next() time.Time {
	spacing := commitEvery
	if !p.empty() {
		spacing = max(spacing, min(p.latency/maxInFlight, health.RestEvery))
	}
	return p.submitted.Add(spacing)
}
