package placement

import (
	"cmp"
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
	// A worker is sick if it stutters, and is avoided from maxStolen. But there must be somewhere better
	// to go, so its stalls or its stolen time must also be worseFactor times the median worker's.
	maxStolen   = 0.4
	worseFactor = 2
	// fewestLostPeople keeps one household's bad network from emptying a quiet worker.
	fewestLostPeople = 3
)

// diagnose has the sick workers avoided, and emptied too unless they are many.
func (p *Placer) diagnose() {
	var sick []*worker
	var symptoms []string
	fleet := 0
	usualStall := sync.OnceValue(func() uint32 { return median(p.workers, (*clusterpb.Heartbeat).GetStallMs) })
	usualStolen := sync.OnceValue(func() float32 { return median(p.workers, (*clusterpb.Heartbeat).GetStolen) })
	for _, w := range p.workers {
		var symptom string
		if w.alive() {
			fleet++
			symptom = p.symptom(w, usualStall)
			// Stolen time is only a warning. Mostly it comes in slices that nobody notices, and soon passes (journal/sick-workers.md).
			if stolen := w.Heartbeat.GetStolen(); stolen >= maxStolen && stolen >= worseFactor*usualStolen() {
				p.avoid(w, whyStolen, leastAvoidance)
			}
		}
		if symptom != "" && !p.avoided(w) {
			p.offend(w, symptom)
		}
		w.ailing.track(p.now, symptom != "")
		if symptom != "" || w.alive() && p.sidelined(w) {
			sick, symptoms = append(sick, w), append(symptoms, symptom)
		}
	}
	mayEmpty := len(sick) > 0 && p.canSideline(sick, symptoms, fleet)
	for i, w := range sick {
		switch symptom := symptoms[i]; {
		case mayEmpty && w.ailing.lasted(p.now, sickPatience):
			p.avoid(w, symptom, mostAvoidance) // With its rooms gone it will look well, and idle.
			w.backOff.emptiedFor = symptom
		case symptom == WhyUnreachable:
			p.avoid(w, symptom, mostAvoidance) // It loses its rooms one by one.
		case symptom != "":
			p.avoid(w, symptom, leastAvoidance)
		}
	}
}

// canSideline reports whether rooms would be better off on the other workers. A cause
// that many share would follow them, unless it is their zone's or host's, or their machines' own.
func (p *Placer) canSideline(sick []*worker, symptoms []string, fleet int) bool {
	well := func(w *worker) bool { return !w.ailing.holds() && !p.sidelined(w) && p.whyAvoided(w) != WhyUnreachable }
	if !mass(len(sick), fleet) || !slices.ContainsFunc(sick, func(w *worker) bool { return !sick[0].near(w) }) {
		return p.canCarry(fullLoad, well)
	}
	// Workers that measure their own trouble count as one in all. One that looks well when it is empty is no proof of that.
	unexplained := 0
	for _, symptom := range symptoms {
		if symptom == "" || fromClients(symptom) {
			unexplained++
		}
	}
	return 2*len(sick) < fleet && !mass(unexplained+1, fleet) && p.canCarry(hotFill, well)
}

func (p *Placer) symptom(w *worker, usualStall func() uint32) string {
	switch {
	case w.lostPeople >= fewestLostPeople && 2*w.lostPeople > int(w.Heartbeat.GetParticipants())-w.absentPeople && !p.broughtIn(w):
		return WhyUnreachable
	case w.Heartbeat.GetImpaired() && !p.broughtIn(w):
		return WhyImpaired
	case w.Heartbeat.GetStutters() && w.Heartbeat.GetStallMs() >= worseFactor*usualStall():
		return WhyStutters
	}
	return ""
}

// fromClients reports whether a reason for a move rests on how clients fare.
func fromClients(why string) bool { return why == WhyImpaired || why == WhyUnreachable }

// fled reports whether a room has moved for its clients' trouble, and may have brought that along.
func (p *Placer) fled(r *room) bool {
	return p.now.Sub(r.troubledAt) < mostAvoidance && p.now.Sub(r.claimed) < cleanSlate
}

// broughtIn notes that a worker's clients fare badly, and reports whether a third of them did on their last worker too.
func (p *Placer) broughtIn(w *worker) bool {
	people := 0
	for _, r := range w.rooms {
		if p.fled(r) {
			people, r.troubledAt = people+int(r.Participants), p.now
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

// near reports whether two workers are likely to share a fault.
func (w *worker) near(other *worker) bool {
	zone := w.Hello.GetZone()
	return sameHost(&w.Observation, &other.Observation) || zone != "" && zone == other.Hello.GetZone()
}
