package placement

import (
	"slices"
	"time"
)

// A sick worker runs, but serves its people badly. It is drained and not failed, so a
// wrong finding costs nobody a packet, and clients' word is enough for one.

const (
	// sickPatience lets workers that share a cause all report it before the first is drained.
	sickPatience = 50 * time.Millisecond
	// A worker is sick from maxStolen, if that is also twice what the median worker loses.
	maxStolen = 0.25
	// fewestLostPeople keeps one household's bad network from emptying a quiet worker.
	fewestLostPeople = 3
)

// sickness is a worker's state in this respect.
type sickness struct {
	// ailment is a word for logs and metrics, or empty.
	ailment string
	ailing  spell
	// sidelinedUntil keeps rooms away. With its rooms gone a sick worker looks well, and idle.
	sidelinedUntil time.Time
	sidelinedFor   string
}

func (p *Placer) sidelined(w *worker) bool { return p.now.Before(w.sidelinedUntil) }

// diagnose finds the sick workers, and sidelines them unless they are many.
func (p *Placer) diagnose() {
	var sick []*worker
	fleet, stolenLimit := 0, p.stolenLimit()
	for _, w := range p.workers {
		if w.ailment = ""; w.alive() {
			fleet++
			w.ailment = w.symptom(stolenLimit)
		}
		if w.ailing.track(p.now, w.ailment != ""); w.alive() && (w.ailing.holds() || p.sidelined(w)) {
			sick = append(sick, w)
		}
	}
	// A cause that many workers share would follow their rooms, unless it is their zone's or host's.
	if len(sick) == 0 || mass(len(sick), fleet) && !oneDomain(sick) ||
		!p.canCarry(fullLoad, func(w *worker) bool { return !w.ailing.holds() && !p.sidelined(w) }) {
		return
	}
	for _, w := range sick {
		if w.ailing.lasted(p.now, sickPatience) {
			w.sidelinedUntil, w.sidelinedFor = p.now.Add(maxProbation), w.ailment
		}
	}
}

func (w *worker) symptom(stolenLimit float32) string {
	switch {
	case w.lostPeople >= fewestLostPeople && 2*w.lostPeople > int(w.Heartbeat.GetParticipants()):
		return WhyUnreachable
	case w.Heartbeat.GetImpaired():
		return WhyImpaired
	case w.Heartbeat.GetStutters():
		return WhyStutters
	case w.Heartbeat.GetStolen() >= stolenLimit:
		return WhyStolen
	}
	return ""
}

func (p *Placer) stolenLimit() float32 {
	if !slices.ContainsFunc(p.workers, func(w *worker) bool { return w.Heartbeat.GetStolen() >= maxStolen }) {
		return maxStolen
	}
	var shares []float32
	for _, w := range p.workers {
		if !w.Closed {
			shares = append(shares, w.Heartbeat.GetStolen())
		}
	}
	if slices.Sort(shares); len(shares) == 0 {
		return maxStolen
	}
	return max(maxStolen, 2*shares[(len(shares)-1)/2])
}

// oneDomain reports whether workers are all in one named zone, or on one host.
func oneDomain(workers []*worker) bool {
	return !slices.ContainsFunc(workers, func(w *worker) bool { return !workers[0].near(w) })
}

// near reports whether two workers are likely to share a fault.
func (w *worker) near(other *worker) bool {
	zone := w.Hello.GetZone()
	return sameHost(&w.Observation, &other.Observation) || zone != "" && zone == other.Hello.GetZone()
}
