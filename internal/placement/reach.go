package placement

import (
	"math"
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// reachReportLife is how long a gateway's report counts if it names no longer time.
	reachReportLife = 400 * time.Millisecond
	// A room moves if most of its people cannot reach its worker, but never for one person's firewall.
	fewestLostInRoom = 2
	// If that does not help, the fault is likely to be on their side. The room waits
	// firstRescueWait for its next try, and rescueBackoff times as long for each later one.
	firstRescueWait, maxRescueWait = 2 * time.Second, 10 * time.Minute
	rescueBackoff                  = 4
	// Gateways report within rescuePatience of each other, and the first must not decide where rooms go.
	rescuePatience = 150 * time.Millisecond
	// Such rooms have no media to lose, so they go at rescuePace times a drain's pace, and a rescueBurst of that at once.
	rescuePace, rescueBurst = 5, time.Second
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
	losing, unlinked spell
	// outOfReach is unlinked without the word of gateways that reach no worker at all.
	outOfReach bool
	// nextRecall is when to look again for a worker that could take its untold rooms.
	nextRecall time.Time
}

// rescue is a room's history of moves for being out of reach.
type rescue struct {
	// avoids is the worker that it last left for that, at rescuedAt.
	avoids     *worker
	rescuedAt  time.Time
	rescueWait time.Duration
	// troubledAt is when it last moved for what its clients suffered, or they last suffered again after that.
	troubledAt time.Time
	// strandedAt is when it was last on a worker that was found unreachable.
	strandedAt time.Time
	// recalledAt is when it last left a worker that nobody had been told of.
	recalledAt time.Time
}

// Sight records a gateway's view of a worker.
func (p *Placer) Sight(now time.Time, gateway string, report *clusterpb.ReachReport) {
	i, found := p.find(report.GetWorker())
	if !found {
		return
	}
	r := &p.workers[i].reach
	if r.reports == nil {
		r.reports = map[string]reachReport{}
	}
	r.reports[gateway], r.changed = reachReport{report, now.Add(max(milliseconds(report.GetValidMs()), reachReportLife))}, true
}

// assess brings the counts up to date, and reports whether most gateways have long lost the worker.
func (p *Placer) assess(w *worker) (cutOff bool) {
	w.lostLinks, w.lostWitnesses = 0, 0
	for gateway, report := range w.reports {
		if p.now.After(report.expires) {
			delete(w.reports, gateway)
			w.changed = true
		} else if report.GetLinkLost() {
			w.lostLinks++
			if p.panel.witnesses(gateway, w.ID) {
				w.lostWitnesses++
			}
		}
	}
	if w.changed {
		w.countLost()
	}
	w.losing.track(p.now, w.lostPeople > 0)
	// Half is enough to confirm a silence, since the other half may have failed too.
	gateways := p.evidence.gateways
	w.unlinked.track(p.now, w.lostLinks > 0 && 2*w.lostLinks >= gateways || p.presumedUnlinked(w))
	return 2*w.lostLinks > gateways && w.unlinked.lasted(p.now, cutOffAfter)
}

// weighGateways finds the gateways that have lost every worker. The fault is then on their
// side, so they rule no worker out, unless there is no other gateway to go by.
func (p *Placer) weighGateways() {
	e := &p.evidence
	if e.gateways == 0 && (len(p.rooms) == 0 || p.now.Sub(e.began) > cutOffAfter) {
		e.noGatewaysAt = p.now
	}
	blind := map[string]spell{}
	for _, gateway := range p.gatewaysThatLost(0) {
		blind[gateway] = e.blind[gateway]
	}
	// One that is blind has yet to report on a worker that has just started.
	if len(e.blind) > 0 {
		for _, gateway := range p.gatewaysThatLost(2 * cutOffAfter) {
			if s, was := e.blind[gateway]; was {
				blind[gateway] = s
			}
		}
	}
	for gateway, s := range blind {
		s.track(p.now, true)
		blind[gateway] = s
	}
	e.blind = blind
	for _, w := range p.workers {
		w.outOfReach = w.unlinked.holds()
		if w.outOfReach && !e.allBlind() {
			credible := 0
			for gateway := range w.lostBy {
				if _, isBlind := blind[gateway]; !isBlind {
					credible++
				}
			}
			w.outOfReach = 2*credible >= e.gateways-len(blind) || credible > 0 && p.presumedUnlinked(w)
		}
	}
}

// noGateways reports that clients can be told nothing. They can then reach no other worker than their room's standby.
func (p *Placer) noGateways() bool { return p.evidence.noGatewaysAt.Equal(p.now) }

// gatewaysThatLost returns those that have lost every worker that they witness and the store hears, of an age or more.
func (p *Placer) gatewaysThatLost(age time.Duration) (gateways []string) {
	var heard []uint64
	lost := map[string]int{}
	for _, w := range p.workers {
		if w.alive() && !w.doubted() && (age == 0 || p.now.Sub(w.Started) >= age) {
			heard = append(heard, w.ID)
			for gateway := range w.lostBy {
				if p.panel.arcs[gateway].Contains(w.ID) {
					lost[gateway]++
				}
			}
		}
	}
	for gateway, count := range lost {
		if _, witnessed := p.panel.arcs[gateway].among(heard); count == witnessed {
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

func (r *reach) countAbsent(report *clusterpb.LoadReport) {
	r.absentIn, r.absentPeople = map[string]int{}, 0
	for _, room := range report.GetRooms() {
		if absent := int(room.GetAbsent()); absent > 0 {
			r.absentIn[room.GetRoom()], r.absentPeople = absent, r.absentPeople+absent
		}
	}
}

// stranded returns a worker's rooms that most of their people cannot reach, and that are due a rescue.
func (p *Placer) stranded(from *worker) (rooms []*room) {
	if !from.losing.lasted(p.now, rescuePatience) {
		return nil
	}
	for name, lost := range from.lostIn {
		r := from.rooms[name]
		if r != nil && lost >= fewestLostInRoom && 2*lost > int(r.Participants)-from.absentIn[name] && !r.released && p.now.Sub(r.rescuedAt) >= r.rescueWait {
			rooms = append(rooms, r)
		}
	}
	slices.SortFunc(rooms, largestFirst)
	return rooms
}

// untold returns the rooms that a worker got when no gateway could reach it, so that nobody has been given their route.
func (p *Placer) untold(from *worker) (rooms []*room) {
	if !from.unlinked.lasted(p.now, cutOffAfter) || from.lostLinks < p.evidence.gateways && !p.presumedUnlinked(from) {
		return nil
	}
	for _, r := range from.rooms {
		since := from.unlinked.began
		if r.claimed.Equal(r.recalledAt) { // Gateways may not have tried this worker yet.
			since = since.Add(-2 * cutOffAfter)
		}
		if r.claimed.After(since) && !r.released {
			rooms = append(rooms, r)
		}
	}
	slices.SortFunc(rooms, largestFirst)
	return rooms
}

// recallRooms moves a worker's untold rooms to one that gateways reach. Nobody hears anything meanwhile,
// so as in a takeover, a worker that is avoided will do.
func (p *Placer) recallRooms(from *worker) {
	if p.now.Before(from.nextRecall) {
		return
	}
	for _, r := range p.untold(from) {
		if !p.rescues.idle(p.now.Add(rescueBurst)) {
			return
		}
		to := p.cheapest(func(w *worker) float64 {
			if !w.serving() || !w.inReach() || w.unlinked.holds() {
				return math.Inf(1)
			}
			return p.rank(w, r) + w.crowding(r)
		})
		if to == nil {
			from.nextRecall = p.now.Add(stuckRetry)
			continue
		}
		r.recalledAt = p.now
		p.rescues.spend(p.now, signallingTime(r)/time.Duration(rescuePace*from.shards()))
		p.move(r, to, logpb.Claim_CAUSE_DRAINED, WhyUnreachable)
	}
}

// rescueRooms moves a worker's stranded rooms, if possible to another zone or host.
func (p *Placer) rescueRooms(from *worker) {
	for _, r := range p.stranded(from) {
		if !p.rescues.idle(p.now.Add(rescueBurst)) {
			return
		}
		to := p.destination(r, func(w *worker) float64 {
			// Reports of a shared fault come in one by one, so even a few count against a worker.
			penalty := penaltyLost * float64(w.lostPeople) / float64(max(w.Heartbeat.GetParticipants(), 1))
			if w.near(from) {
				penalty += penaltyNear
			}
			return penalty
		})
		if to == nil {
			r.rescuedAt, r.rescueWait = p.now, max(r.rescueWait, stuckRetry)
			continue
		}
		if p.now.Sub(r.rescuedAt) > 2*maxRescueWait {
			r.rescueWait = 0
		}
		r.avoids, r.rescuedAt, r.rescueWait = from, p.now, min(max(rescueBackoff*r.rescueWait, firstRescueWait), maxRescueWait)
		p.rescues.spend(p.now, signallingTime(r)/time.Duration(rescuePace*from.shards()))
		p.move(r, to, logpb.Claim_CAUSE_DRAINED, WhyUnreachable)
	}
}

// strands reports whether a room's people lately could not reach a worker.
func (p *Placer) strands(w *worker, r *room) bool {
	return w == r.avoids && p.now.Sub(r.rescuedAt) < maxRescueWait
}

// disqualified reports whether a worker says that clients cannot reach its media
// address, while there is a worker that does not say so. Such a worker is failed
// however many others are, since a rollout gives them all the same wrong setting.
func (p *Placer) disqualified(w *worker) bool {
	return w.Heartbeat.GetUnreached() && !w.doubted() && slices.ContainsFunc(p.workers, func(other *worker) bool {
		return other.alive() && !other.doubted() && !other.Heartbeat.GetUnreached()
	})
}
