// Package health decides which workers have failed, and which are sick. It is pure: time is an
// argument, and equal inputs give equal decisions. It knows nothing of where rooms go.
//
// Every store node keeps an [Observer], which hears the workers. The leader also keeps a [Monitor]
// for its term, which weighs its own view against those of the other nodes, the gateways and the clients.
package health

import (
	"cmp"
	"slices"
	"time"
)

// Headroom is how much space the workers must have left.
type Headroom int

const (
	// Barely means that none would fall behind.
	Barely Headroom = iota
	// Safely means that none would refuse joins.
	Safely
	// Easily means that none would shed rooms.
	Easily
)

// Fleet is what a Monitor asks of the scheduler.
type Fleet interface {
	// CanCarry reports whether the serving workers that are sound could take every room.
	CanCarry(headroom Headroom, sound func(*Worker) bool) bool
	// Empty reports that there is no room.
	Empty() bool
}

// Monitor is a leader's judgement of the workers. It is not safe for concurrent use.
type Monitor struct {
	now   time.Time
	fleet Fleet
	// workers is sorted by id.
	workers []*Worker
	// inService counts those that the last Judge found awaiting judgement.
	inService int
	verdicts  []Verdict
	// widespread means that clients suffer on many workers, and jammed that those are busy too. ChokedAt is when a jam last had a worker choked.
	widespread, jammed bool
	chokedAt           time.Time

	evidence evidence
	panel    panel
	ration   ration
	// backOffs holds those that an earlier leader imposed, by worker.
	backOffs map[uint64]backOff
	// crashRecords is by the workers' names.
	crashRecords map[string]crashRecord
}

// NewMonitor begins a term. Outage is how long the shard went without a commit before it.
func NewMonitor(now time.Time, outage time.Duration, fleet Fleet) *Monitor {
	return &Monitor{now: now, fleet: fleet, evidence: newEvidence(now, outage), backOffs: map[uint64]backOff{}, crashRecords: map[string]crashRecord{}}
}

// Add begins to judge a worker that the monitor does not have.
func (m *Monitor) Add(id uint64, work Workload) *Worker {
	w := &Worker{Observation: Observation{ID: id}, monitor: m, work: work, backOff: m.backOffs[id]}
	i, _ := m.find(id)
	m.workers = slices.Insert(m.workers, i, w)
	return w
}

// Remove forgets a worker.
func (m *Monitor) Remove(w *Worker) {
	m.workers = slices.DeleteFunc(m.workers, func(other *Worker) bool { return other == w })
}

// Begin starts a step. [Worker.Observe] must follow for each worker in the leader's view, and then [Monitor.Judge].
func (m *Monitor) Begin(now time.Time) {
	m.now = now
	for _, w := range m.workers {
		w.observed = false
	}
}

// Judge brings every worker's health up to date, and returns those that have failed or recovered.
// A verdict needs quorum observers, the leader among them.
func (m *Monitor) Judge(quorum int) []Verdict {
	m.verdicts = nil
	m.noticeJam()
	m.judge(quorum)
	m.inquire()
	m.diagnose()
	return m.verdicts
}

// Age is how long the term has lasted.
func (m *Monitor) Age() time.Duration { return m.now.Sub(m.evidence.began) }

// Knows reports whether a worker has been observed, so that what is said of it is true.
func (m *Monitor) Knows(id uint64) bool {
	i, found := m.find(id)
	return found && m.workers[i].observed
}

// Hears reports whether a worker's heartbeats arrive on time.
func (m *Monitor) Hears(id uint64) bool {
	i, found := m.find(id)
	return found && m.workers[i].Alive() && !m.workers[i].doubted()
}

func (m *Monitor) find(id uint64) (int, bool) {
	return slices.BinarySearchFunc(m.workers, id, func(w *Worker, id uint64) int { return cmp.Compare(w.ID, id) })
}
