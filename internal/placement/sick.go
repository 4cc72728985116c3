package placement

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// A sick worker runs, but serves its people badly. It is drained and not failed, so a
// wrong finding costs nobody a packet, and clients' word is enough for one.

const (
	// sickPatience lets workers that share a cause all report it before the first is drained.
	sickPatience = 50 * time.Millisecond
	// A worker is sick if it stutters, or from maxStolen. But there must be somewhere better
	// to go, so its stalls or its stolen time must also be worseFactor times the median worker's.
	maxStolen   = 0.25
	worseFactor = 2
	// fewestLostPeople keeps one household's bad network from emptying a quiet worker.
	fewestLostPeople = 3
	// Clients may bring their trouble with them. For fledMemory after a room has moved for theirs, it is not evacuated for that again.
	// But a room that has fared well on its next worker for provenAfter has brought nothing along.
	fledMemory, provenAfter = 5 * time.Minute, time.Minute
)

// sickness is a worker's state in this respect.
type sickness struct {
	// ailment is a word for logs and metrics, or empty.
	ailment string
	ailing  spell
	// With its rooms gone a sick worker looks well, and idle. So it is kept empty until sidelinedUntil.
	sidelinedUntil time.Time
	sidelinedFor   string
	// One that clients cannot reach loses its rooms one by one even if it is not sidelined, and gets none until shunnedUntil.
	shunnedUntil time.Time
	// untroubled holds while its clients fare well, and provenAt is when that had last lasted for provenAfter.
	untroubled spell
	provenAt   time.Time
}

func (p *Placer) sidelined(w *worker) bool { return p.now.Before(w.sidelinedUntil) }

// unwell reports whether a worker should be given no rooms for being sick.
func (p *Placer) unwell(w *worker) bool {
	return w.ailing.holds() || p.sidelined(w) || p.now.Before(w.shunnedUntil)
}

// diagnose finds the sick workers, and sidelines them unless they are many.
func (p *Placer) diagnose() {
	var sick []*worker
	fleet := 0
	usualStall := sync.OnceValue(func() uint32 { return median(p.workers, (*clusterpb.Heartbeat).GetStallMs) })
	usualStolen := sync.OnceValue(func() float32 { return median(p.workers, (*clusterpb.Heartbeat).GetStolen) })
	for _, w := range p.workers {
		if w.ailment = ""; w.alive() {
			fleet++
			w.ailment = p.symptom(w, usualStall, usualStolen)
		}
		if w.untroubled.track(p.now, w.alive() && !w.mostlyLost() && !w.Heartbeat.GetImpaired()); w.untroubled.lasted(p.now, provenAfter) {
			w.provenAt = p.now
		}
		if w.ailment == WhyUnreachable {
			w.shunnedUntil = p.now.Add(maxProbation)
		}
		if w.ailing.track(p.now, w.ailment != ""); w.alive() && (w.ailing.holds() || p.sidelined(w)) {
			sick = append(sick, w)
		}
	}
	if len(sick) == 0 || !p.canSideline(sick, fleet) {
		return
	}
	for _, w := range sick {
		if w.ailing.lasted(p.now, sickPatience) {
			w.sidelinedUntil, w.sidelinedFor = p.now.Add(maxProbation), w.ailment
		}
	}
}

// canSideline reports whether rooms would be better off on the other workers. A cause
// that many share would follow them, unless it is their zone's or host's, or their machines' own.
func (p *Placer) canSideline(sick []*worker, fleet int) bool {
	well := func(w *worker) bool { return !p.unwell(w) }
	if !mass(len(sick), fleet) || oneDomain(sick) {
		return p.canCarry(fullLoad, well)
	}
	// Machines that measure their own trouble count as one. One that looks well when it is empty is no proof of that.
	unexplained := 0
	for _, w := range sick {
		if w.ailment == "" || fromClients(w.ailment) {
			unexplained++
		}
	}
	return 2*len(sick) < fleet && !mass(unexplained+1, fleet) && p.canCarry(maxLoad-stormMargin, well)
}

// standIn returns a sick or unproven worker that can carry a room which would overload the others, or nil. Admission counts on both.
func (p *Placer) standIn(r *room) *worker {
	return p.cheapest(func(w *worker) float64 {
		onlyUnproven := p.unproven(w) && w.quarantined == 0 && !r.quarantined && !p.avoided(w, r)
		if !p.unwell(w) && !onlyUnproven || p.now.Before(w.shunnedUntil) || !p.sound(w) || w.draining() || p.overloads(r, w) {
			return math.Inf(1)
		}
		return p.cost(w, r)
	})
}

func (w *worker) mostlyLost() bool {
	return w.lostPeople >= fewestLostPeople && 2*w.lostPeople > int(w.Heartbeat.GetParticipants())
}

func (p *Placer) symptom(w *worker, usualStall func() uint32, usualStolen func() float32) string {
	switch {
	case w.mostlyLost() && !p.broughtIn(w):
		return WhyUnreachable
	case w.Heartbeat.GetImpaired() && !p.broughtIn(w):
		return WhyImpaired
	case w.Heartbeat.GetStutters() && w.Heartbeat.GetStallMs() >= worseFactor*usualStall():
		return WhyStutters
	case w.Heartbeat.GetStolen() >= maxStolen && w.Heartbeat.GetStolen() >= worseFactor*usualStolen():
		return WhyStolen
	}
	return ""
}

// fromClients reports whether a reason for a move rests on how clients fare.
func fromClients(why string) bool { return why == WhyImpaired || why == WhyUnreachable }

func (p *Placer) fled(r *room) bool {
	return p.now.Sub(r.fledAt) < fledMemory && r.owner.provenAt.Sub(r.claimed) < provenAfter
}

// broughtIn reports whether a third of a worker's people fared badly on their last worker too. Then they say little of this one.
func (p *Placer) broughtIn(w *worker) bool {
	people := 0
	for _, r := range w.rooms {
		if p.fled(r) {
			people += int(r.Participants)
		}
	}
	return 3*people > w.participants+w.elsewhere
}

// median returns the lower median of a figure over the live workers, of which there must be one.
func median[T cmp.Ordered](workers []*worker, figure func(*clusterpb.Heartbeat) T) T {
	var figures []T
	for _, w := range workers {
		if w.alive() {
			figures = append(figures, figure(w.Heartbeat))
		}
	}
	slices.Sort(figures)
	return figures[(len(figures)-1)/2]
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
