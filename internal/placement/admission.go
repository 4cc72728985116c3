package placement

import (
	"math"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// maxLoad is the load from which a worker gets no new rooms, and fullLoad the one
	// from which nobody more may join those that it has. A worker falls behind at 1.
	maxLoad, fullLoad = 0.8, 0.9
	// The fleet as a whole stops stormMargin short of both, since the takeover that it plans for
	// costs more than the calls do afterwards. The margin is waived while a worker is missing.
	stormMargin = 0.1
	// It is not waived within crowdMemory of holding anybody back, or the crowd that waits would take it.
	crowdMemory = time.Minute
	// targetLoad is the fleet's load with the workers that it needs.
	targetLoad = 0.6
	// While others have room, a worker at fullLoad refuses joins once no room has left it for fullTimeout.
	fullTimeout = 2 * time.Second
	// After a jam has choked a worker, a busy one's people may grow by this share in a second, or by so many.
	growthAfterJam, leastJoinsAfterJam = 0.005, 0.5
	// Workers are told their limits every limitEvery.
	limitEvery = 100 * time.Millisecond
	// LimitLifetime is how long one holds.
	LimitLifetime = 5 * limitEvery
)

// JoinLimit tells a worker to refuse joins, or to let them in no faster than a rate.
type JoinLimit struct {
	Worker    uint64
	Refuse    bool
	PerSecond float64
}

// Filled is a worker that has just begun to refuse joins, for its own load or the fleet's, or in a jam.
type Filled struct {
	Worker          *logpb.Worker
	Load, FleetLoad float64
	Jammed          bool
}

// used is the burden of the serving workers.
func (p *Placer) used() (used need, unmeasured float64) {
	b := p.burdenOf((*worker).serving)
	return b.used, b.unmeasured
}

// burden is what some workers would have to carry, and what they have for that.
type burden struct {
	// used has the seats and the measured cost, and unmeasured the cost of the people whom no report covers yet.
	used       need
	unmeasured float64
	capacity   need
	workers    int
}

// within reports that the workers have the seats, and would stay within a load.
func (b burden) within(load float64) bool {
	return b.used.seats <= b.capacity.seats && b.used.cost <= load*b.capacity.cost
}

// burdenOf counts what another cell has on its own worker only if that worker is among the chosen.
func (p *Placer) burdenOf(chosen func(*worker) bool) (b burden) {
	b.used, b.unmeasured = p.usedWithout(func(w *worker) bool {
		return w.borrowed() && !chosen(w) //mutant:load-of-the-chosen
	})
	for _, w := range p.workers {
		if chosen(w) {
			b.capacity, b.workers = b.capacity.plus(w.capacity), b.workers+1
		}
	}
	return b
}

// usedWithout leaves out what other shards have on some workers, measured or not.
func (p *Placer) usedWithout(leftOut func(*worker) bool) (used need, unmeasured float64) {
	for _, w := range p.workers {
		used, unmeasured = used.plus(need{w.taken(), w.measured.cost}), unmeasured+w.now.cost-w.measured.cost
		if leftOut(w) {
			others, theirUnmeasured := w.forOthers()
			used, unmeasured = used.minus(others), unmeasured-theirUnmeasured
		}
	}
	return used, unmeasured
}

func (p *Placer) margin() float64 {
	if r := &p.reserve; r.afterLoss().cost < r.allowed().cost && p.now.Sub(r.crowdAt) > crowdMemory {
		return 0
	}
	return stormMargin
}

// limitJoins refuses joins by what has been measured. Before that shows, it slows them so that the estimate stays near the limit.
func (p *Placer) limitJoins() {
	r := &p.reserve
	if p.now.Before(r.nextLimits) || r.workers == 0 {
		return
	}
	r.nextLimits = p.now.Add(limitEvery)
	used, unmeasured := p.used()
	// Those who were refused all try again, and would ratchet the load up at each of its dips.
	load := used.cost/r.usable().cost + p.margin()
	r.exhausted = load >= fullLoad || r.exhausted && load >= maxLoad
	// A rush ends a little over the limit, so that those who wait get their refusal.
	spare := max((fullLoad+stormMargin/10-load)*r.usable().cost-unmeasured, 0)
	if r.exhausted || unmeasured > spare && p.margin() > 0 {
		r.crowdAt = p.now
	}
	rush := 2*unmeasured > spare || p.now.Sub(r.crowdAt) < fullTimeout
	for _, w := range p.workers {
		slowed, mostPerSecond := rush, math.Inf(1)
		if p.Health.LatelyChoked() && w.Busy() { // The crowd that was refused would else bring the jam back at once.
			slowed, mostPerSecond = true, max(growthAfterJam*w.now.seats, leastJoinsAfterJam)
		}
		refuse := r.exhausted || w.full.Lasted(p.now, fullTimeout) || w.Choked()
		if refuse && !w.refuses && w.Alive() {
			p.plan.Filled = append(p.plan.Filled, Filled{w.Identity, w.load(), load - p.margin(), w.Choked()})
		}
		w.refuses = refuse
		if w.Alive() && (refuse || slowed) {
			// Half of the spare capacity is shared evenly, and half goes where people are joining.
			part := (1/float64(r.workers) + (w.now.cost-w.measured.cost)/max(unmeasured, 1)) / 2
			// It must last until the next limit. Joins in other shards show only in heartbeats.
			lasts := limitEvery + time.Duration(min(w.shards()-1, 1))*health.WatchedHeartbeatEvery
			perSecond := min(part*spare/p.usualCost/lasts.Seconds(), mostPerSecond)
			p.plan.JoinLimits = append(p.plan.JoinLimits, JoinLimit{w.ID, refuse, perSecond})
		}
	}
}

// NoWorker reports that no worker could be given a new room, whatever the load.
func (p *Placer) NoWorker() bool {
	return !slices.ContainsFunc(p.workers, func(w *worker) bool { return w.Heard() && !w.draining() })
}

// Crowded reports that even the smallest new room would be refused.
func (p *Placer) Crowded() bool { return !p.hasSeats(&room{}) || p.tooLoadedForRooms() || p.choked() }

// choked reports that a jam has left no worker for a new room.
func (p *Placer) choked() bool {
	return slices.ContainsFunc(p.workers, (*worker).Choked) && !slices.ContainsFunc(p.workers, func(w *worker) bool { return w.serving() && !w.Choked() })
}

func (p *Placer) tooLoadedForRooms() bool { return p.loadForRooms() >= maxLoad }

func (p *Placer) loadForRooms() float64 {
	used, unmeasured := p.used()
	return (used.cost+min(p.yetToShow(), unmeasured))/p.reserve.usable().cost + p.margin()
}

// yetToShow is the cost that the newest rooms will add, if their people are like those of the older ones.
// Without it, a rush of rooms would take the space that is kept for meetings to grow.
func (p *Placer) yetToShow() float64 {
	var young, older need
	for _, w := range p.workers {
		// Every shard gets its share of the new names.
		young, older = young.plus(w.young.times(float64(w.shards()))), older.plus(need{w.measured.seats, w.measured.cost - w.young.cost})
	}
	// A few people say little of a crowd, so this refuses nothing in a fleet that was idle.
	return max(older.cost*min(young.seats/max(older.seats, 1), 1)-young.cost, 0)
}

// hasSeats reports whether the usable part of the fleet could seat everyone, with this room.
func (p *Placer) hasSeats(r *room) bool {
	used, _ := p.used()
	// However many people are announced, a room takes one worker at most.
	worker := p.reserve.serving.seats / float64(max(p.reserve.workers, 1))
	return used.seats == 0 || used.seats+min(float64(r.seats()), worker) <= p.reserve.usable().seats
}

// fleetLoad is the load that the serving workers would have after the loss that is planned for.
func (p *Placer) fleetLoad() float64 {
	used, _ := p.used()
	return used.cost / max(p.reserve.afterLoss().cost, 1)
}

// workersNeededByAll is workersNeeded for the whole fleet, for as long as any worker has no cell, and then 0.
// An autoscaler that follows it stops nobody in the middle of a change-over.
func (p *Placer) workersNeededByAll() int {
	if p.loans.cell == shardlist.EveryCell {
		return p.workersNeeded(1)
	}
	shared := slices.IndexFunc(p.workers, func(w *worker) bool { return w.Alive() && w.Cell() == shardlist.EveryCell })
	if shared < 0 {
		return 0
	}
	return p.workersNeeded(p.workers[shared].Shards())
}

// workersNeeded is how many workers like the present ones would have the fleet at targetLoad. It does not depend on how many there are, but with none it is 0, for unknown.
// With cells it is for so many like this shard's.
func (p *Placer) workersNeeded(cells int) int {
	r := &p.reserve
	if r.workers == 0 {
		return 0
	}
	used, _ := p.usedWithout(func(*worker) bool { return p.loans.cell != shardlist.EveryCell }) // A cell grows for its own rooms, wherever they run.
	for _, w := range p.workers {
		used.seats += max(float64(w.participants+w.elsewhere)-w.capacity.seats, 0) // Meetings grow past their workers' seats.
	}
	worker := r.serving.times(1 / float64(r.workers))
	busy, lost := float64(cells)*used.of(worker)/targetLoad, max(r.loss.of(worker), 1)
	if r.ofZone {
		lost *= busy / (float64(r.workers) - lost) // A zone grows with the fleet.
	}
	return max(int(math.Ceil(busy+min(lost, busy/2))), 2)
}
