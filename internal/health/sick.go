package health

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
	// sickTimeout lets workers that share a cause all report it before the first is drained.
	sickTimeout = 50 * time.Millisecond
	// A stutter takes longer to show. So while the median worker has stood still too, the first to stutter waits for sharedStutterTimeout.
	sharedStutterTimeout = 2 * time.Second
	// A worker is sick if it stutters, and is avoided from maxStolen. But there must be somewhere better
	// to go, so its stalls or its stolen time must also be worseFactor times the median worker's.
	maxStolen   = 0.4
	worseFactor = 2
	// fewestLostPeople keeps one household's bad network from emptying a quiet worker.
	fewestLostPeople = 3
	// Over these shares of its people must have lost a worker, in one in lostRoomShare of its rooms.
	lostShare, lostShareInJam, lostRoomShare = 0.5, 0.9, 3
	// For linkMemory after its clients have suffered, a worker is avoided from linkShare of the load or the traffic that it had then.
	linkMemory, linkShare = 30 * time.Minute, 0.6
)

// linkLimit is all that is known of the size of a worker's link. It only steers rooms, and refuses nobody, since the trouble may have passed.
type linkLimit struct {
	// The load also counts newcomers, and the bytes do not change with the machine's speed.
	load, bytesPerSecond float64
	until                time.Time
}

func (w *Worker) nearLinkLimit() bool {
	l := &w.link
	sendsAsMuch := l.bytesPerSecond > 0 && w.work.BytesPerSecond() > linkShare*l.bytesPerSecond
	return w.monitor.now.Before(l.until) && (sendsAsMuch || w.work.Load() > linkShare*l.load)
}

// LinkIsTight reports that more rooms would probably suffer on the worker's link. That is worse than other reasons to avoid it.
func (w *Worker) LinkIsTight() bool {
	return w.Sidelined() && w.WhySidelined() == WhyImpaired || w.nearLinkLimit()
}

// diagnose has the sick workers avoided, and emptied too unless they are many.
func (m *Monitor) diagnose() {
	var sick []*Worker
	var symptoms []string
	fleet := 0
	usualStall := sync.OnceValue(func() uint32 { return median(m.workers, (*clusterpb.Heartbeat).GetStallMs) })
	usualStolen := sync.OnceValue(func() float32 { return median(m.workers, (*clusterpb.Heartbeat).GetStolen) })
	for _, w := range m.workers {
		var symptom string
		if w.Alive() {
			fleet++
			symptom = m.symptom(w, usualStall)
			// Stolen time is only a warning. Mostly it comes in slices that nobody notices, and soon passes (journal/sick-workers.md).
			if stolen := w.Heartbeat.GetStolen(); stolen >= maxStolen && stolen >= worseFactor*usualStolen() {
				m.avoidMachine(w)
			}
			if w.nearLinkLimit() && symptom == "" {
				m.avoid(w, whyLink, LeastAvoidance)
			}
		}
		if symptom != "" && !w.Avoided() {
			m.offend(w, symptom)
		}
		w.ailing.Track(m.now, symptom != "")
		if symptom != "" || w.Alive() && w.Sidelined() {
			sick, symptoms = append(sick, w), append(symptoms, symptom)
		}
	}
	mayEmpty := len(sick) > 0 && m.canSideline(sick, symptoms, fleet)
	for i, w := range sick {
		symptom, timeout := symptoms[i], sickTimeout
		if symptom == WhyStutters && milliseconds(usualStall()) >= QuickAfter {
			timeout = sharedStutterTimeout
		}
		switch {
		case mayEmpty && w.ailing.Lasted(m.now, timeout) && (symptom != WhyImpaired || !w.followsAnotherLink()):
			m.avoid(w, symptom, MostAvoidance) // With its rooms gone it will look well, and idle.
			if symptom == WhyImpaired && !w.Sidelined() {
				w.link = linkLimit{w.work.Load(), w.work.BytesPerSecond(), m.now.Add(linkMemory)}
			}
			if !w.Sidelined() {
				w.backOff.emptiedSince = m.now
			}
			w.backOff.emptiedFor = symptom
		case symptom == WhyUnreachable:
			m.avoid(w, symptom, MostAvoidance) // It loses its rooms one by one.
		case symptom != "":
			m.avoid(w, symptom, LeastAvoidance)
		}
	}
}

// avoidMachine avoids all the workers on one's machine for its stolen time. One that has just started has yet to measure that.
func (m *Monitor) avoidMachine(of *Worker) {
	for _, w := range m.workers {
		if w.Alive() && SameHost(&w.Observation, &of.Observation) {
			m.avoid(w, whyStolen, LeastAvoidance)
		}
	}
}

// canSideline reports whether rooms would be better off on the other workers. A cause
// that many share would follow them, unless it is their zone's or host's, or their machines' own.
func (m *Monitor) canSideline(sick []*Worker, symptoms []string, fleet int) bool {
	well := func(w *Worker) bool { return !w.ailing.Holds() && !w.Sidelined() && w.WhyAvoided() != WhyUnreachable }
	if !mass(len(sick), fleet) || !slices.ContainsFunc(sick, func(w *Worker) bool { return !sick[0].Near(w) }) {
		return m.fleet.CanCarry(Safely, well)
	}
	// Workers that measure their own trouble count as one in all. One that looks well when it is empty is no proof of that.
	unexplained := 0
	for _, symptom := range symptoms {
		if symptom == "" || FromClients(symptom) {
			unexplained++
		}
	}
	return 2*len(sick) < fleet && !mass(unexplained+1, fleet) && m.fleet.CanCarry(Easily, well)
}

func (m *Monitor) symptom(w *Worker, usualStall func() uint32) string {
	switch {
	case w.lostByMost() && !w.work.BroughtIn():
		return WhyUnreachable
	case w.Heartbeat.GetImpaired() && !m.widespread && !m.LatelyChoked() && !w.work.BroughtIn():
		return WhyImpaired
	case w.Heartbeat.GetStutters() && w.Heartbeat.GetStallMs() >= worseFactor*usualStall():
		return WhyStutters
	}
	return ""
}

// lostByMost reports that most of a worker's people cannot reach it, and not just those of a few large rooms, which are rescued singly.
// A jam keeps many from every worker, so it then takes nearly all.
func (w *Worker) lostByMost() bool {
	present, share := int(w.Heartbeat.GetParticipants())-w.absentPeople, lostShare
	if w.monitor.jammed {
		share = lostShareInJam
	}
	inManyRooms := lostRoomShare*len(w.lostIn) >= int(w.Heartbeat.GetRooms())
	return w.lostPeople >= fewestLostPeople && float64(w.lostPeople) > share*float64(present) && inManyRooms
}

// FromClients reports whether a reason for a move rests on how clients fare.
func FromClients(why string) bool { return why == WhyImpaired || why == WhyUnreachable }

// median returns the lower median of a figure over the live workers, of which there must be one.
func median[T cmp.Ordered](workers []*Worker, figure func(*clusterpb.Heartbeat) T) T {
	var figures []T
	for _, w := range workers {
		if w.Alive() {
			figures = append(figures, figure(w.Heartbeat))
		}
	}
	slices.Sort(figures)
	return figures[(len(figures)-1)/2]
}

// Near reports whether two workers are likely to share a fault.
func (w *Worker) Near(other *Worker) bool {
	zone := w.Hello.GetZone()
	return SameHost(&w.Observation, &other.Observation) || zone != "" && zone == other.Hello.GetZone()
}
