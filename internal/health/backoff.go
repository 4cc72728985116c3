package health

import (
	"maps"
	"time"
)

// Whatever is wrong with a worker, there is one answer: it is avoided for a time, which doubles
// with each offence. An avoided worker counts as all but full, so it is used before anybody is overloaded or refused.

const (
	// LeastAvoidance is the first back-off.
	LeastAvoidance = 2 * time.Second
	// MostAvoidance is where the doubling stops.
	MostAvoidance = time.Minute
	// CleanSlate is how long a worker must behave for its offences to be forgotten.
	CleanSlate = 5 * time.Minute
	// A process that dies within slowLoop of replacing one that died is in a crash loop, as is any that dies within MostAvoidance.
	slowLoop = 30 * time.Minute
)

// These are the reasons to avoid a worker, as logs and metrics give them.
const (
	WhyFailed      = "failed"
	WhyUnreachable = "unreachable"
	WhyImpaired    = "impaired"
	WhyStutters    = "stutters"

	whyCrashed = "crashed"        // The last process of its name died.
	whyEarlier = "failed_or_sick" // An earlier leader found it so.
	whyLink    = "link"           // Its clients suffered when it had a little more load.
	whyStolen  = "stolen"         // A hypervisor takes much of its machine's time.
)

type backOff struct {
	why    string
	until  time.Time
	length time.Duration
	// emptiedFor is the symptom for which the worker gives up its rooms too, if it does, and emptiedSince is when that began.
	emptiedFor   string
	emptiedSince time.Time
	// followsCrash says that the last process of its name died.
	followsCrash bool
}

// offend starts a worker's next back-off.
func (m *Monitor) offend(w *Worker, why string) {
	b := &w.backOff
	if m.now.Sub(b.until) > CleanSlate {
		b.length = 0
	}
	b.length = min(max(2*b.length, LeastAvoidance), MostAvoidance)
	m.avoid(w, why, b.length)
}

// avoid makes a worker's back-off last for at least a time from now. The reason that lasts longest is the one that is kept.
func (m *Monitor) avoid(w *Worker, why string, least time.Duration) {
	if !w.Avoided() {
		w.backOff.emptiedFor = ""
	}
	if until := m.now.Add(least); !until.Before(w.backOff.until) {
		w.backOff.why, w.backOff.until = why, until
	}
}

// crashRecord is what a dead process leaves to the next of its name, which runs where it died.
type crashRecord struct {
	worker uint64
	diedAt time.Time
	// length is that of its back-off, and uptime is how long it ran.
	length, uptime time.Duration
	followedCrash  bool
}

func (m *Monitor) rememberDeath(w *Worker) {
	maps.DeleteFunc(m.crashRecords, func(_ string, l crashRecord) bool { return m.now.Sub(l.diedAt) > CleanSlate })
	if name := w.Identity.GetName(); name != "" {
		m.crashRecords[name] = crashRecord{w.ID, m.now, w.backOff.length, m.now.Sub(w.Started), w.backOff.followsCrash}
	}
}

func (m *Monitor) inheritBackOff(w *Worker) {
	last, died := m.crashRecords[w.Identity.GetName()]
	delete(m.crashRecords, w.Identity.GetName())
	if !died || last.worker == w.ID {
		return
	}
	w.backOff.length, w.backOff.followsCrash = last.length, true
	// It must outlast the other, to show that it is in no crash loop.
	m.avoid(w, whyCrashed, last.length)
	if last.uptime < MostAvoidance {
		m.avoid(w, whyCrashed, min(2*last.uptime, MostAvoidance))
	} else if last.followedCrash && last.uptime < slowLoop {
		m.avoid(w, whyCrashed, 2*last.uptime)
	}
}

// Avoided reports whether the worker should be given rooms only as a last resort.
func (w *Worker) Avoided() bool { return w.AvoidedFor() > 0 }

// AvoidedFor is how much longer it is avoided, or 0.
func (w *Worker) AvoidedFor() time.Duration { return max(w.backOff.until.Sub(w.monitor.now), 0) }

// WhyAvoided is empty for a worker that is not.
func (w *Worker) WhyAvoided() string {
	if w.Avoided() {
		return w.backOff.why
	}
	return ""
}

// Sidelined reports whether a worker is kept empty.
func (w *Worker) Sidelined() bool { return w.backOff.emptiedFor != "" && w.Avoided() }

// WhySidelined is the symptom of a worker that is.
func (w *Worker) WhySidelined() string { return w.backOff.emptiedFor }

// SidelinedSince is when it became so.
func (w *Worker) SidelinedSince() time.Time { return w.backOff.emptiedSince }

// Probation is for how long the next leader should avoid a worker that loses a room now.
func (w *Worker) Probation() time.Duration {
	sick := w.Sidelined() || w.WhyAvoided() == WhyUnreachable
	switch {
	case w.failed == Unreachable, !w.Failed() && sick:
		return MostAvoidance
	case w.Failed():
		return w.backOff.length
	}
	return 0
}

// Recall restores a [Worker.Probation] that an earlier leader imposed at a time.
func (m *Monitor) Recall(id uint64, at time.Time, probation time.Duration) {
	until := at.Add(probation)
	if probation == 0 || !until.After(m.backOffs[id].until) {
		return
	}
	m.backOffs[id] = backOff{why: whyEarlier, until: until, length: probation}
	if i, found := m.find(id); found {
		m.workers[i].backOff = m.backOffs[id]
	}
}
