package placement

import (
	"math"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// If a move does not help people to reach their room, the fault is likely to be on their side. The room waits
	// firstRescueWait for its next try, and rescueBackoff times as long for each later one.
	firstRescueWait, maxRescueWait = 2 * time.Second, 10 * time.Minute
	rescueBackoff, rescueMemory    = 4, 2 * maxRescueWait
	// Among fewestToShare workers or more, one is to blame only if it has over strandedFactor times as many such rooms as is usual.
	fewestToShare, strandedFactor = 3, 2
	// Such rooms have no media to lose, so they go at rescuePace times a drain's pace, and a rescueBurst of that at once.
	rescuePace, rescueBurst = 5, time.Second
)

// rescue is a room's history of moves for being out of reach.
type rescue struct {
	// avoids is the worker that it last left for that, at rescuedAt.
	avoids     *worker
	rescuedAt  time.Time
	rescueWait time.Duration
	// troubledAt is when it last moved for what its clients suffered, or they last suffered again after that.
	troubledAt time.Time
	// impairedOn is the last worker that it left for being impaired, at impairedAt.
	impairedOn *worker
	impairedAt time.Time
	// strandedAt is when it was last on a worker that was found unreachable.
	strandedAt time.Time
	// recalledAt is when it last left a worker that nobody had been told of.
	recalledAt time.Time
}

// stranded returns a worker's rooms that most of their people cannot reach, and that are due a rescue.
func (p *Placer) stranded(from *worker) (rooms []*room) {
	size := func(name string) int {
		if r := from.rooms[name]; r != nil {
			return int(r.Participants)
		}
		return 0
	}
	for _, name := range from.StrandedRooms(size) {
		r := from.rooms[name]
		if r != nil && !r.released && p.now.Sub(r.rescuedAt) >= r.rescueWait {
			rooms = append(rooms, r)
		}
	}
	slices.SortFunc(rooms, largestFirst)
	return rooms
}

// untold returns the rooms that a worker got when no gateway could reach it, so that nobody has been given their route.
func (p *Placer) untold(from *worker) (rooms []*room) {
	severedAt, severed := from.SeveredSince()
	if !severed {
		return nil
	}
	for _, r := range from.rooms {
		since := severedAt
		if r.claimed.Equal(r.recalledAt) { // Gateways may not have tried this worker yet.
			since = since.Add(-2 * health.CutOffAfter)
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
			if !w.serving() || !w.InReach() || w.LosingLinks() {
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

// usuallyStranded returns how many stranded rooms three quarters of the busy workers have at least. It leaves
// out those that have been moved for that before, since a room behind a firewall stays so for its whole meeting.
func (p *Placer) usuallyStranded() int {
	movedBefore := func(r *room) bool { return p.now.Sub(r.rescuedAt) <= rescueMemory }
	var counts []int
	for _, w := range p.workers {
		if w.Alive() && w.Busy() {
			counts = append(counts, len(slices.DeleteFunc(p.stranded(w), movedBefore)))
		}
	}
	if len(counts) < fewestToShare {
		return 0
	}
	slices.Sort(counts)
	return counts[(len(counts)-1)/4]
}

// rescueRooms moves a worker's stranded rooms, if possible to another zone or host.
// They stay if the trouble is one that the other workers share, unless nearly all of this one's people have lost it.
func (p *Placer) rescueRooms(from *worker, usuallyStranded func() int) {
	rooms := p.stranded(from)
	if len(rooms) == 0 {
		return
	}
	if shared := p.Health.Jammed() || len(rooms) <= strandedFactor*usuallyStranded(); shared && from.WhyAvoided() != WhyUnreachable {
		return
	}
	for _, r := range rooms {
		if !p.rescues.idle(p.now.Add(rescueBurst)) {
			return
		}
		to := p.destination(r, func(w *worker) float64 {
			// Reports of a shared fault come in one by one, so even a few count against a worker.
			penalty := penaltyLost * float64(w.LostPeople()) / float64(max(w.Heartbeat.GetParticipants(), 1))
			if w.Near(from.Worker) {
				penalty += penaltyNear
			}
			return penalty
		})
		if to == nil {
			r.rescuedAt, r.rescueWait = p.now, max(r.rescueWait, stuckRetry)
			continue
		}
		if p.now.Sub(r.rescuedAt) > rescueMemory {
			r.rescueWait = 0
		}
		r.avoids, r.rescuedAt, r.rescueWait = from, p.now, min(max(rescueBackoff*r.rescueWait, firstRescueWait), maxRescueWait)
		p.rescues.spend(p.now, signallingTime(r)/time.Duration(rescuePace*from.shards()))
		p.move(r, to, logpb.Claim_CAUSE_DRAINED, WhyUnreachable)
	}
}

// sendBack returns the rooms that a worker has taken from one which only showed a jam first. If all links are full alike, that one's is the only relief.
func (p *Placer) sendBack(from *worker) {
	cameInVain := func(r *room) bool {
		cleared := r.impairedOn != nil && r.impairedOn.ClearedSince(r.impairedAt)
		return cleared && r.next == nil && p.now.Sub(r.impairedAt) < health.MostAvoidance
	}
	for _, r := range p.settled(from, settleTime, cameInVain) {
		if p.accepts(r.impairedOn, r) && !r.impairedOn.overloadedBy(r) {
			p.bind(r, r.impairedOn, WhyBalance)
		}
	}
}

// strands reports whether a room's people lately could not reach a worker.
func (p *Placer) strands(w *worker, r *room) bool {
	return w == r.avoids && p.now.Sub(r.rescuedAt) < maxRescueWait
}

// fled reports whether a room has moved for its clients' trouble, and may have brought that along.
func (p *Placer) fled(r *room) bool {
	return p.now.Sub(r.troubledAt) < health.MostAvoidance && p.now.Sub(r.claimed) < health.CleanSlate
}

// BroughtIn notes that a worker's clients fare badly, and reports whether a third of them did on their last worker too.
func (w workload) BroughtIn() bool {
	people := 0
	for _, r := range w.rooms {
		if w.placer.fled(r) {
			people, r.troubledAt = people+int(r.Participants), w.placer.now
		}
	}
	return 3*people > w.participants+w.elsewhere
}
