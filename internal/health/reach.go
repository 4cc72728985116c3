package health

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/spell"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// reachReportLifetime is how long a gateway's report counts if it names no longer time.
	reachReportLifetime = 400 * time.Millisecond
	// A room moves if most of its people cannot reach its worker, but never for one person's firewall.
	fewestLostInRoom = 2
	// Gateways report within rescueTimeout of each other, and the first must not decide where rooms go.
	rescueTimeout = 150 * time.Millisecond
)

type reachReport struct {
	*clusterpb.ReachReport
	expires time.Time
}

// reach is what gateways say of a worker.
type reach struct {
	reports map[string]reachReport
	// changed means that the counts below are out of date.
	changed bool
	// lostLinks counts the gateways that have tried the worker and have no link to it, and lostWitnesses its witnesses among them.
	lostLinks, lostWitnesses int
	// lostIn counts, for each room of any shard, the people who cannot reach the worker. LostPeople is the sum.
	lostIn     map[string]int
	lostPeople int
	// absentIn and absentPeople are the same for those who have vanished, in this shard's rooms. They keep their places
	// for up to five minutes, and say nothing, which must not count as saying that all is well.
	absentIn     map[string]int
	absentPeople int
	// losing holds while anybody cannot reach it, and unlinked while half of the gateways have lost it, or are presumed to have.
	losing, unlinked spell.Spell
	// outOfReach is unlinked without the word of gateways that reach no worker at all.
	outOfReach bool
}

// Sight records a gateway's view of a worker.
func (m *Monitor) Sight(now time.Time, gateway string, report *clusterpb.ReachReport) {
	i, found := m.find(report.GetWorker())
	if !found {
		return
	}
	r := &m.workers[i].reach
	if r.reports == nil {
		r.reports = map[string]reachReport{}
	}
	r.reports[gateway], r.changed = reachReport{report, now.Add(max(milliseconds(report.GetValidMs()), reachReportLifetime))}, true
}

// assess brings the counts up to date, and reports whether most gateways have long lost the worker.
func (m *Monitor) assess(w *Worker) (cutOff bool) {
	w.lostLinks, w.lostWitnesses = 0, 0
	for gateway, report := range w.reports {
		if m.now.After(report.expires) {
			delete(w.reports, gateway)
			w.changed = true
		} else if report.GetLinkLost() {
			w.lostLinks++
			if m.panel.witnesses(gateway, w.ID) {
				w.lostWitnesses++
			}
		}
	}
	if w.changed {
		w.countLost()
	}
	w.losing.Track(m.now, w.lostPeople > 0)
	// Half is enough to confirm a silence, since the other half may have failed too.
	gateways := m.evidence.gateways
	w.unlinked.Track(m.now, w.lostLinks > 0 && 2*w.lostLinks >= gateways || m.presumedUnlinked(w))
	return 2*w.lostLinks > gateways && w.unlinked.Lasted(m.now, CutOffAfter)
}

// weighGateways finds the gateways that have lost every worker. The fault is then on their
// side, so they rule no worker out, unless there is no other gateway to go by.
func (m *Monitor) weighGateways() {
	e := &m.evidence
	waitedForThem := m.now.Sub(e.began) > CutOffAfter || m.fleet.Empty() && m.GatewaysHaveReported()
	if e.gateways == 0 && waitedForThem {
		e.noGatewaysAt = m.now
	}
	blind := map[string]spell.Spell{}
	for _, gateway := range m.gatewaysThatLost(0) {
		blind[gateway] = e.blind[gateway]
	}
	// One that is blind has yet to report on a worker that has just started.
	if len(e.blind) > 0 {
		for _, gateway := range m.gatewaysThatLost(2 * CutOffAfter) {
			if s, was := e.blind[gateway]; was {
				blind[gateway] = s
			}
		}
	}
	for gateway, s := range blind {
		s.Track(m.now, true)
		blind[gateway] = s
	}
	e.blind = blind
	e.blackout.Track(m.now, len(blind) > 0 && e.allBlind())
	for _, w := range m.workers {
		w.outOfReach = w.unlinked.Holds()
		if w.outOfReach && !e.allBlind() {
			credible := 0
			for gateway := range w.lostBy {
				if _, isBlind := blind[gateway]; !isBlind {
					credible++
				}
			}
			w.outOfReach = 2*credible >= e.gateways-len(blind) || credible > 0 && m.presumedUnlinked(w)
		}
	}
}

// gatewaysThatLost returns those that have lost every worker that they witness and the store hears, of an age or more.
func (m *Monitor) gatewaysThatLost(age time.Duration) (gateways []string) {
	var heard []uint64
	lost := map[string]int{}
	for _, w := range m.workers {
		if w.Alive() && !w.doubted() && (age == 0 || m.now.Sub(w.Started) >= age) {
			heard = append(heard, w.ID)
			for gateway := range w.lostBy {
				if m.panel.arcs[gateway].Contains(w.ID) {
					lost[gateway]++
				}
			}
		}
	}
	for gateway, count := range lost {
		if _, witnessed := m.panel.arcs[gateway].among(heard); count == witnessed {
			gateways = append(gateways, gateway)
		}
	}
	return gateways
}

// lostBy yields the gateways that have no link to the worker.
func (r *reach) lostBy(yield func(gateway string) bool) {
	for gateway, report := range r.reports {
		if report.GetLinkLost() && !yield(gateway) {
			return
		}
	}
}

// countLost gives each person one vote, through however many gateways.
func (r *reach) countLost() {
	people := map[string][]uint32{}
	for _, report := range r.reports {
		for _, room := range report.GetRooms() {
			people[room.GetRoom()] = append(people[room.GetRoom()], room.GetLost()...)
		}
	}
	r.changed, r.lostIn, r.lostPeople = false, make(map[string]int, len(people)), 0
	for room, lost := range people {
		slices.Sort(lost)
		r.lostIn[room] = len(slices.Compact(lost))
		r.lostPeople += r.lostIn[room]
	}
}

// CountAbsent takes the people who have vanished from a worker's own report.
func (w *Worker) CountAbsent(report *clusterpb.LoadReport) {
	r := &w.reach
	r.absentIn, r.absentPeople = map[string]int{}, 0
	for _, room := range report.GetRooms() {
		if absent := int(room.GetAbsent()); absent > 0 {
			r.absentIn[room.GetRoom()], r.absentPeople = absent, r.absentPeople+absent
		}
	}
}

// NoGateways reports that clients can be told nothing. They can then reach no other worker than their room's standby.
func (m *Monitor) NoGateways() bool { return m.evidence.noGatewaysAt.Equal(m.now) }

// GatewaysMissing also holds for the moment that the first gateways need to link.
func (m *Monitor) GatewaysMissing() bool { return m.now.Sub(m.evidence.noGatewaysAt) < CutOffAfter }

// Gateways counts those that could report a lost worker.
func (m *Monitor) Gateways() int { return m.evidence.gateways }

// GatewaysHaveReported reports whether they have had time to tell this leader which workers they have lost.
func (m *Monitor) GatewaysHaveReported() bool {
	return m.now.Sub(m.evidence.began) >= reachReportLifetime
}

// Blind reports whether a gateway has long lost every worker, while another has not.
func (m *Monitor) Blind(gateway string) bool {
	blind := m.evidence.blind[gateway]
	return blind.Lasted(m.now, CutOffAfter) && !m.evidence.allBlind()
}

// AllBlind reports whether there are gateways, and all have long lost every worker.
func (m *Monitor) AllBlind() bool { return m.evidence.blackout.Lasted(m.now, CutOffAfter) }

// LostPeople counts the worker's people, in every shard, who say that they cannot reach it.
func (w *Worker) LostPeople() int { return w.lostPeople }

// StrandedRooms returns the rooms that most of their people cannot reach. Size counts a room's people.
func (w *Worker) StrandedRooms(size func(room string) int) (rooms []string) {
	if !w.losing.Lasted(w.monitor.now, rescueTimeout) {
		return nil
	}
	for room, lost := range w.lostIn {
		if lost >= fewestLostInRoom && 2*lost > size(room)-w.absentIn[room] {
			rooms = append(rooms, room)
		}
	}
	return rooms
}

// LosingLinks reports whether half of the gateways have lost the worker, those that reach no other included.
func (w *Worker) LosingLinks() bool { return w.unlinked.Holds() }

// SeveredSince returns when gateways lost the worker, if all of them have long done so.
func (w *Worker) SeveredSince() (since time.Time, severed bool) {
	m := w.monitor
	byAll := w.lostLinks >= m.evidence.gateways || m.presumedUnlinked(w)
	return w.unlinked.Began(), byAll && w.unlinked.Lasted(m.now, CutOffAfter)
}

// Unlinked reports whether gateways are known not to reach a worker. They do not dial one that
// has failed, so its verdict stands for their word until they have had time to try again.
func (w *Worker) Unlinked() bool {
	m := w.monitor
	lostNow := w.outOfReach && !m.evidence.allBlind()
	if w.WhyAvoided() == WhyUnreachable && !w.recoveredAt.IsZero() && !w.Failed() {
		return lostNow || m.now.Sub(w.recoveredAt) < CutOffAfter
	}
	return w.failed == Unreachable || lostNow && w.unlinked.Lasted(m.now, CutOffAfter)
}

// Disqualified reports whether a worker says that clients cannot reach its media
// address, while there is a worker that does not say so. Such a worker is failed
// however many others are, since a rollout gives them all the same wrong setting.
func (w *Worker) Disqualified() bool {
	return w.Heartbeat.GetUnreached() && !w.doubted() && slices.ContainsFunc(w.monitor.workers, func(other *Worker) bool {
		return other.Alive() && !other.doubted() && !other.Heartbeat.GetUnreached()
	})
}
