package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/spell"
)

// A shard places rooms on the workers of its own cell. It also hears those of the cells before it, which are lenders.
// A lender counts for nothing until it is borrowed: not for the reserve, a mass silence or the gateways' list.
// From then until it is returned, it is one of the placer's workers. See journal/cells.md.

const (
	// borrowAhead is how far short of refusing rooms a shard begins to borrow.
	borrowAhead = 0.05
	// A cell lends while its workers' mean fill is under spareFill, or under aheadShare of the borrower's.
	// To spare a room its refusal, any cell that is less full does.
	spareFill, aheadShare, refusalShare = targetLoad * 2 / 3, 0.9, 1
	// spreadFill is how full a shard that has begun to borrow lets its workers get, so that no lender is left without a reserve.
	spreadFill = 0.5
	// Rooms come back once the cell's own workers have been enough for returnTimeout. By seats, that is under returnSeats.
	returnTimeout, returnSeats = 30 * time.Second, 0.8
	// A room comes home from a loan that stays if its new worker would be at most homeRatio times as full. From twice, balance would take it back.
	homeRatio = 1.5
	// relayTime is how long a returned worker is still watched, since it relays for the last rooms that left it.
	relayTime = 2 * time.Second
	// lateLender is the silence after which a lender may be failing with the borrower's own workers.
	lateLender = health.FailAfter - health.WatchedHeartbeatEvery
	// fewestWorkers gives each room a standby.
	fewestWorkers = 2
)

// loans is what the placer knows of other cells.
type loans struct {
	// lenders has the last view of those that are not borrowed.
	lenders []health.Observation
	// cell is the shard's own, or 0 while no worker has named any.
	cell shardlist.Cell
	// enough holds while the own workers could do without the others.
	enough spell.Spell
	// nextForDrain paces the borrowing for a drain that is stuck.
	nextForDrain time.Time
}

// loan is a borrowed worker's way back.
type loan struct {
	returning bool
	// unused holds while a returning worker has no room, and stands by for none.
	unused spell.Spell
}

// keepLoans borrows the workers that the shard lacks, or returns those that it can do without.
func (p *Placer) keepLoans() {
	if p.loans.cell == shardlist.EveryCell {
		return
	}
	limit := hotFill
	for p.lacksWorkers(limit) && p.borrow(aheadShare) { //mutant:borrow-when-short
		limit = spreadFill
	}
	stuck := slices.ContainsFunc(p.workers, func(w *worker) bool { return w.waiting == waitsForSeats })
	if stuck && !p.now.Before(p.loans.nextForDrain) {
		p.loans.nextForDrain = p.now.Add(2 * stuckRetry)
		p.borrow(refusalShare)
	}
	anyBorrowed := slices.ContainsFunc(p.workers, (*worker).borrowed)
	p.loans.enough.Track(p.now, anyBorrowed && !stuck && p.ownAreEnough())
	if spare := p.spareLoans(); len(spare) > 0 { //mutant:return-loans
		for _, w := range spare {
			w.returning, w.served = true, false // It is no loss that the reserve should stand in for.
		}
		p.reserve.recent = nil
		p.keepReserve()
	}
	for _, w := range p.workers {
		w.returning = w.returning && w.borrowed()
		w.unused.Track(p.now, w.returning && !w.hasRooms() && w.standsBy.seats == 0)
	}
}

// spareLoans returns the borrowed workers that can begin to go back. None can while other cells' rooms keep this one's workers too busy.
func (p *Placer) spareLoans() []*worker {
	if !p.loans.enough.Holds() {
		return nil
	}
	lasted := p.loans.enough.Lasted(p.now, returnTimeout)
	due := func(w *worker) bool { return w.borrowed() && !w.returning && (lasted || !w.hasRooms()) }
	rest := func(w *worker) bool { return p.sound(w) && !due(w) }
	if !slices.ContainsFunc(p.workers, due) || !p.wouldCarry(rest, p.burdenOf(rest)) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(p.workers), func(w *worker) bool { return !due(w) })
}

// bringRoomHome takes one room from a borrowed worker that cannot go back yet. That makes space for its cell to do the same, so crossed loans unwind.
func (p *Placer) bringRoomHome(from *worker) {
	if !from.standbyPace.idle(p.now) || p.yieldsToTakeover(from) {
		return
	}
	rooms := p.settled(from, settleTime, func(r *room) bool { return r.next == nil })
	if len(rooms) == 0 {
		return
	}
	limit := min(hotFill, homeRatio*from.fill(need{}))
	for _, r := range []*room{rooms[0], rooms[len(rooms)-1]} { // The largest may not fit.
		to := p.destination(r, func(w *worker) float64 {
			if w.borrowed() || w.Avoided() || w.fill(r.soon) > limit {
				return math.Inf(1)
			}
			return 0
		})
		if to != nil {
			p.bind(r, to, WhyReturn)
			return
		}
	}
	from.standbyPace.spend(p.now, stuckRetry)
}

// sound reports whether the shard can count on a worker for more rooms.
// A suspect is no reason to borrow until rooms need an owner: it may then be the next of many to fail.
func (p *Placer) sound(w *worker) bool {
	doubtful := w.Suspect() && len(p.unassigned) > 0
	return w.Heard() && !doubtful && !w.draining() && !w.Sidelined() && !w.Heartbeat.GetUnreached()
}

// lacksWorkers reports that rooms are about to be refused, or that those which exist would fill the sound workers past a limit.
func (p *Placer) lacksWorkers(limit float64) bool {
	dialling := func(w *worker) bool { return w.Heartbeat == nil && w.Observed() && !w.Lost() }
	if len(p.rooms) == 0 || slices.ContainsFunc(p.workers, dialling) {
		return false
	}
	b := p.burdenOf(p.sound)
	return b.workers < fewestWorkers || !b.within(limit) || !p.hasSeats(&room{}) || p.loadForRooms() >= maxLoad-borrowAhead
}

// ownAreEnough reports whether the cell's own workers would do if no cell borrowed. One with no cell stays shared.
func (p *Placer) ownAreEnough() bool {
	own := func(w *worker) bool { return !w.borrowed() && p.sound(w) }
	b := p.burdenOf(own)
	b.used, b.unmeasured = p.usedWithout(func(w *worker) bool { return w.Cell() != shardlist.EveryCell })
	return p.wouldCarry(own, b)
}

// wouldCarry reports whether some workers alone, less their reserve, would stay within targetLoad under their burden.
func (p *Placer) wouldCarry(chosen func(*worker) bool, b burden) bool {
	alone := reserve{serving: b.capacity}
	alone.planLoss(p.workers, chosen)
	capacity := alone.afterLoss()
	return b.workers >= fewestWorkers && b.used.seats <= returnSeats*capacity.seats && b.used.cost+b.unmeasured <= targetLoad*capacity.cost
}

// forOthers is the part of what a worker uses that other shards account for.
func (w *worker) forOthers() (used need, unmeasured float64) {
	if !w.borrowed() && w.elsewhere == 0 {
		return need{}, 0
	}
	rest := &w.restDemand
	return need{min(float64(w.elsewhere), w.capacity.seats), rest.measured.cost}, rest.now.cost - rest.measured.cost
}

// borrow adds one worker, and reports false if there is none to be had. One that was being returned comes first.
func (p *Placer) borrow(share float64) bool {
	returning := p.cheapestAmong(func(w *worker) bool { return w.returning }, func(w *worker) float64 { return -float64(len(w.rooms)) })
	if returning != nil {
		returning.returning = false
	} else if i := p.bestLender(share); i >= 0 {
		p.take(p.loans.lenders[i])
		p.loans.lenders = slices.Delete(p.loans.lenders, i, i+1)
	} else {
		return false
	}
	p.loans.enough.Track(p.now, false)
	p.keepReserve()
	return true
}

// bestLender returns the position of the emptiest lender whose cell has space, or -1. Share is of the borrower's mean fill.
func (p *Placer) bestLender(share float64) (best int) {
	var fills, counts [shardlist.MaxShards + 1]float64
	for i := range p.loans.lenders {
		o := &p.loans.lenders[i]
		if o.Silence < recoveryTime { // The others are about to get the rooms of one that has just gone silent.
			fills[o.Cell()] += reportedFill(o)
		}
		if lends(o) {
			counts[o.Cell()]++
		}
	}
	b := p.burdenOf(p.sound)
	b.used.cost += min(p.yetToShow(), b.unmeasured) // Rooms are refused by this too.
	limit := max(spareFill, share*b.used.of(b.capacity))
	best = -1
	for i := range p.loans.lenders {
		o := &p.loans.lenders[i]
		hasSpace := b.workers == 0 || fills[o.Cell()] < limit*counts[o.Cell()]
		if lends(o) && hasSpace && (best < 0 || reportedFill(o) < reportedFill(&p.loans.lenders[best])) {
			best = i
		}
	}
	return best
}

// lends reports whether a lender is well, and in service in its own cell.
func lends(o *health.Observation) bool {
	beat := o.Heartbeat
	leaving := beat.GetStopping() || len(beat.GetDrainedIn()) > 0
	sick := beat.GetUnreached() || beat.GetStutters() || beat.GetImpaired() || beat.GetShortOfMemory()
	return beat != nil && !o.Lost() && !o.Suspected && o.Silence < lateLender && !leaving && !sick
}

func reportedFill(o *health.Observation) float64 {
	return max(share(o.Heartbeat.GetLoad()), float64(o.Heartbeat.GetParticipants())/float64(cmp.Or(o.Heartbeat.GetCapacity(), 1)))
}

// borrowed reports whether one of the placer's workers belongs to another cell.
func (w *worker) borrowed() bool { return w.OfOtherCell() }

func (w *worker) hasRooms() bool { return len(w.rooms) > 0 || w.bound.seats > 0 }

// returned reports whether the placer can forget a borrowed worker.
func (w *worker) returned(now time.Time) bool { return w.unused.Lasted(now, relayTime) }

// Knows reports whether a worker has been observed, so that its standing is true.
func (p *Placer) Knows(id uint64) bool {
	return p.Health.Knows(id) || slices.ContainsFunc(p.loans.lenders, func(o health.Observation) bool { return o.ID == id })
}

// Hears reports whether a worker's heartbeats arrive, be it a lender's.
func (p *Placer) Hears(id uint64) bool {
	heard := func(o health.Observation) bool { return o.ID == id && o.Heartbeat != nil && !o.Lost() }
	return p.Health.Hears(id) || slices.ContainsFunc(p.loans.lenders, heard)
}
