package placement

import (
	"maps"
	"time"
)

// Whatever is wrong with a worker, there is one answer: it is avoided for a time, which doubles
// with each offence. An avoided worker counts as all but full, so it is used before anybody is overloaded or refused.

const (
	leastAvoidance, mostAvoidance = 2 * time.Second, time.Minute
	// cleanSlate is how long a worker must behave for its offences to be forgotten.
	cleanSlate = 5 * time.Minute
	// A process that dies within slowLoop of replacing one that died is in a crash loop, as is any that dies within mostAvoidance.
	slowLoop = 30 * time.Minute
)

// These are reasons to avoid a worker, beside those for moving its rooms.
const (
	whyCrashed = "crashed"        // The last process of its name died.
	whyEarlier = "failed_or_sick" // An earlier leader found it so.
	whyStolen  = "stolen"         // A hypervisor takes much of its machine's time.
	whyMemory  = "memory"         // It is short of memory, which needs no back-off.
)

type backOff struct {
	why    string
	until  time.Time
	length time.Duration
	// emptiedFor is the symptom for which the worker gives up its rooms too, if it does.
	emptiedFor string
	// followsCrash says that the last process of its name died.
	followsCrash bool
}

// offend starts a worker's next back-off.
func (p *Placer) offend(w *worker, why string) {
	b := &w.backOff
	if p.now.Sub(b.until) > cleanSlate {
		b.length = 0
	}
	b.length = min(max(2*b.length, leastAvoidance), mostAvoidance)
	p.avoid(w, why, b.length)
}

// avoid makes a worker's back-off last for at least a time from now. The reason that lasts longest is the one that is kept.
func (p *Placer) avoid(w *worker, why string, least time.Duration) {
	if !p.avoided(w) {
		w.backOff.emptiedFor = ""
	}
	if until := p.now.Add(least); !until.Before(w.backOff.until) {
		w.backOff.why, w.backOff.until = why, until
	}
}

func (p *Placer) avoided(w *worker) bool { return p.now.Before(w.backOff.until) }

// sidelined reports whether a worker is kept empty.
func (p *Placer) sidelined(w *worker) bool { return w.backOff.emptiedFor != "" && p.avoided(w) }

// whyAvoided is empty for a worker that is not.
func (p *Placer) whyAvoided(w *worker) string {
	if p.avoided(w) {
		return w.backOff.why
	}
	return ""
}

// legacy is what a dead process leaves to the next of its name, which runs where it died.
type legacy struct {
	worker uint64
	diedAt time.Time
	// length is that of its back-off, and life is how long it ran.
	length, life  time.Duration
	followedCrash bool
}

func (p *Placer) rememberDeath(w *worker) {
	maps.DeleteFunc(p.legacies, func(_ string, l legacy) bool { return p.now.Sub(l.diedAt) > cleanSlate })
	if name := w.identity.GetName(); name != "" {
		p.legacies[name] = legacy{w.ID, p.now, w.backOff.length, p.now.Sub(w.Started), w.backOff.followsCrash}
	}
}

func (p *Placer) inheritBackOff(w *worker) {
	last, died := p.legacies[w.identity.GetName()]
	delete(p.legacies, w.identity.GetName())
	if !died || last.worker == w.ID {
		return
	}
	w.backOff.length, w.backOff.followsCrash = last.length, true
	// It must outlast the other, to show that it is in no crash loop.
	p.avoid(w, whyCrashed, last.length)
	if last.life < mostAvoidance {
		p.avoid(w, whyCrashed, min(2*last.life, mostAvoidance))
	} else if last.followedCrash && last.life < slowLoop {
		p.avoid(w, whyCrashed, 2*last.life)
	}
}
