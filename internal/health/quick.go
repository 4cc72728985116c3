package health

import (
	"cmp"
	"slices"
	"time"
)

const (
	// quickSpacing is how long after a failure the slow rules apply. Takeovers make
	// their successors stall, and a quick verdict on one of those would cascade.
	quickSpacing = 2 * time.Second
	// sameHostWindow is how far apart the workers of one lost machine may be found overdue.
	sameHostWindow = 100 * time.Millisecond
)

// ration limits quick verdicts to one host at a time.
type ration struct {
	lastFailed Observation
	failedAt   time.Time
}

// objection says why a suspect may not be failed as soon as it is overdue, or is empty.
// If workers on several hosts are silent, the cause may lie with the observers or the
// network. If the others are short of room, a wrong verdict would overload them.
func (m *Monitor) objection(suspect *Worker) string {
	elsewhere := func(w *Worker) bool {
		return w.awaitsJudgement() && (w.Suspect() || w.Missed) && !SameHost(&w.Observation, &suspect.Observation)
	}
	switch since := m.now.Sub(m.ration.failedAt); {
	case suspect.starvedWithTheRest():
		return "it and the other workers are short of CPU"
	case since < quickSpacing && (since > sameHostWindow || !SameHost(&suspect.Observation, &m.ration.lastFailed)):
		return "another worker has just failed"
	case m.evidence.guarded(m.now) || slices.ContainsFunc(m.workers, elsewhere):
		return "several hosts are silent"
	case !m.fleet.CanCarry(Barely, func(w *Worker) bool { return !w.Suspect() }):
		return "the other workers are short of room"
	}
	return ""
}

// whySlow explains a verdict that took longer than it can.
func (m *Monitor) whySlow(w *Worker, finding Finding) string {
	switch {
	case finding != Silent:
		return ""
	case !w.Suspected:
		return "no observer reported it"
	case w.Timeout > QuickAfter:
		return cmp.Or(m.objection(w), "recent stalls or a recent start earned it "+w.Timeout.String())
	}
	return m.objection(w)
}

// MayFailQuickly reports whether a suspect would be failed as soon as it is overdue.
func (w *Worker) MayFailQuickly() bool { return w.monitor.objection(w) == "" }
