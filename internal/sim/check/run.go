package check

import (
	"hash/crc32"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/sim/scenario"
)

// Run is the record of the rooms that one process plays. All methods in this
// package may be called concurrently, and none calls back. Locks nest in the
// order room, participant, run.
type Run struct {
	scenario *scenario.Scenario
	crowded  bool
	origin   time.Time
	start    atomic.Int64 // Of measured time.
	stop     atomic.Int64

	mu       sync.Mutex
	rooms    []*Room
	findings Findings
	forward  []Histogram // By group.
	segments []uint64    // By group.
	// A sample of the generator's lag is in one of these two.
	lag    Histogram
	stalls []Span
}

// stall is the least lag that is remembered with its time.
const stall = 20 * time.Millisecond

// NewRun starts a record whose times count from origin.
func NewRun(played *scenario.Scenario, origin time.Time) *Run {
	r := &Run{
		scenario: played, crowded: crowded(played), origin: origin,
		forward: make([]Histogram, len(played.Groups)), segments: make([]uint64, len(played.Groups)),
	}
	r.start.Store(int64(Never))
	r.stop.Store(int64(Never))
	return r
}

// NewRoom adds a room.
func (r *Run) NewRoom(plan scenario.Room) *Room {
	room := &Room{run: r, plan: plan, Tag: crc32.ChecksumIEEE([]byte(plan.Name))}
	room.meetings = []*meeting{room.newMeeting(0, 0)}
	if plan.Media.Kind == scenario.None {
		room.woke = Never
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rooms = append(r.rooms, room)
	return room
}

// Begin sets the start of measured time.
func (r *Run) Begin(start time.Duration) { r.start.Store(int64(start)) }

// Measured is the measured time. Before Begin it lies in the far future.
func (r *Run) Measured() Span {
	start := time.Duration(r.start.Load())
	return Span{start, start + r.scenario.Duration}
}

// Lagged records that a loop came to work that was due at one time at another.
func (r *Run) Lagged(due, now time.Duration) {
	if now < r.Measured().From || r.stopped() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if now-due >= stall {
		r.stalls = append(r.stalls, Span{due, now})
	} else {
		r.lag.Add(now - due)
	}
}

// Signalled records how many TCP segments a group's signalling took in measured time.
func (r *Run) Signalled(group int, segments uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.segments[group] += segments
}

// Violations counts those of each kind that have been found so far.
func (r *Run) Violations() map[Kind]int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.findings.Counts)
}

// Stop closes the record: what clients report later is ignored.
func (r *Run) Stop(now time.Duration) {
	r.stop.Store(int64(now))
	for _, room := range r.allRooms() {
		room.stop(now)
	}
}

func (r *Run) stopped() bool { return r.stop.Load() != int64(Never) }

// LastMoves returns, for each fault, when it last moved one of these rooms, or 0.
func (r *Run) LastMoves(timeline Timeline) []time.Duration {
	start := r.Measured().From
	faults := timeline.shifted(start).Faults
	last := make([]time.Duration, len(faults))
	for _, room := range r.allRooms() {
		room.mu.Lock()
		for i, f := range faults {
			for _, b := range room.epochSpans.injections(f, room.plan.Name) {
				if b.next != nil {
					last[i] = max(last[i], b.next.since()-start)
				}
			}
		}
		room.mu.Unlock()
	}
	return last
}

// Judge sums the run up. Call it once, after Stop and the last Audit.
func (r *Run) Judge(timeline Timeline) *Summary {
	timeline = timeline.shifted(r.Measured().From)
	summary := r.judge(timeline)
	timeline.Late = Lateness{}
	summary.Raw = r.judge(timeline).forCounting()
	return summary
}

// judge leaves the run as it was.
func (r *Run) judge(timeline Timeline) *Summary {
	summary := &Summary{}
	r.mu.Lock()
	stalls, earlier := r.stalls, r.findings
	r.findings = Findings{}
	r.mu.Unlock()
	for _, room := range r.allRooms() {
		room.judge(timeline, stalls, summary)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, forward := range r.forward {
		summary.Group(i).Forward.Merge(forward)
		summary.Group(i).Counts[segments] += r.segments[i]
	}
	summary.Lag.Merge(r.lag)
	for _, s := range stalls {
		summary.Lag.Add(s.To - s.From - s.overlap(timeline.Late.Clients.worst(s)...))
	}
	summary.Findings.merge(earlier, r.Measured().From)
	summary.Findings.merge(r.findings, r.Measured().From)
	r.findings = earlier
	summary.countSure(timeline.Late, r.Measured().From)
	return summary
}

func (r *Run) allRooms() []*Room {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.rooms
}

func (r *Run) found(kind Kind, at time.Duration, who, format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.findings.add(kind, at, who, format, args...)
}

func (r *Run) forwarded(group int, delays []time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, d := range delays {
		r.forward[group].Add(d)
	}
}
