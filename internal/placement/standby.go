package placement

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
)

// A room's standby is the worker that its clients keep a checked path to, and so its best next owner.
// Each change costs every client some work, so a standby is replaced only by one with fewer flaws.

const (
	// reviewEvery is how often each worker's rooms are checked for flawed standbys.
	reviewEvery = 500 * time.Millisecond
	// standbyLead is how long clients get to check their path to a new standby, before a move that can wait.
	standbyLead = time.Second
	// standbyDuties is how many times its capacity a worker stands by for.
	standbyDuties = 2
)

// A standby's flaws add up, and each outweighs all lesser ones. Closeness to the owner, from 0 to 2, is the least.
const (
	flawAvoided = 4 << iota
	flawFull
	flawMissing
)

// NameStandbys has rooms given standbys from now on.
func (p *Placer) NameStandbys() { p.namesStandbys = true }

// NewStandbys returns the rooms whose standbys have changed since the last call. A room that is left with none has no Worker.
func (p *Placer) NewStandbys() (changes []Successor) {
	for _, r := range p.newStandbys {
		switch {
		case p.rooms[r.name] != r:
		case r.standby == nil:
			changes = append(changes, Successor{Room: r.name})
		default:
			named := proto.CloneOf(r.standby.identity)
			named.MediaAddresses = r.standby.Hello.GetMediaAddresses()
			changes = append(changes, Successor{r.name, named})
		}
	}
	p.newStandbys = nil
	return changes
}

// setStandby reports whether that is a change.
func (p *Placer) setStandby(r *room, to *worker) bool {
	if !p.namesStandbys || to == r.standby {
		return false
	}
	p.change(r, func() { r.standby = to })
	r.standbySince, p.newStandbys = p.now, append(p.newStandbys, r)
	return true
}

// firstStandby gives a meeting its standby as it begins. Nobody is connected yet, so that needs no pace.
func (p *Placer) firstStandby(r *room) {
	if p.namesStandbys && r.standby == nil {
		to, _ := p.bestStandby(r, r.owner.shares())
		p.setStandby(r, to)
	}
}

// keepStandbys replaces the standbys that are missing or flawed. It waits until a takeover is over.
func (p *Placer) keepStandbys() {
	if !p.namesStandbys || p.now.Sub(p.stormAt) < settleTime {
		return
	}
	unavoidable := p.leastCloseness()
	for _, w := range p.workers {
		if w.serving() && !w.suspected() && !p.now.Before(w.nextReview) && p.reviewStandbys(w, unavoidable) {
			w.nextReview = p.now.Add(reviewEvery)
		}
	}
}

// reviewStandbys looks for better standbys for an owner's rooms, and reports whether the pace let it finish.
func (p *Placer) reviewStandbys(owner *worker, unavoidable int) (finished bool) {
	ready := func() bool { return owner.standbyPace.idle(p.now) && p.standbyPace.idle(p.now) && p.maySearch() }
	if !ready() {
		p.hurry()
		return false
	}
	shares := owner.shares()
	present := func(r *room) int { return p.flaws(r.standby, r, shares[r.standby], maxLoad) }
	due := func(r *room) bool {
		return !r.Ended && r.next == nil && p.now.Sub(r.searchedAt) >= 2*reviewEvery && present(r) > unavoidable
	}
	// The first to choose get the emptiest workers.
	rooms := p.settled(owner, settleTime, due)
	slices.SortFunc(rooms, suspectsFirst)
	for _, r := range rooms {
		if !ready() {
			p.hurry()
			return false
		}
		r.searchedAt = p.now
		if to, flaws := p.bestStandby(r, shares); flaws < present(r) || present(r) == flawMissing {
			shares[r.standby] = shares[r.standby].minus(r.now)
			if shares[to] = shares[to].plus(r.now); p.setStandby(r, to) {
				owner.standbyPace.spend(p.now, signallingTime(r))
				p.standbyPace.spend(p.now, p.shardTime(r))
			}
		}
	}
	return true
}

// shares returns what each standby would get if a worker failed.
func (w *worker) shares() map[*worker]need {
	shares := map[*worker]need{}
	for _, r := range w.rooms {
		shares[r.standby] = shares[r.standby].plus(r.now)
	}
	return shares
}

// bestStandby returns a worker other than a room's present standby, or nil, and its flaws.
func (p *Placer) bestStandby(r *room, shares map[*worker]need) (best *worker, flaws int) {
	best = p.cheapest(func(w *worker) float64 {
		if w == r.owner || w == r.standby || !w.serving() || !w.inReach() {
			return math.Inf(1)
		}
		// One owner's rooms would all arrive at once, so they count far more than the worker's other duties.
		return penaltyFlaw*float64(p.flaws(w, r, shares[w].plus(r.now), hotFill)) + w.fill(w.standsBy.plus(shares[w].times(4)).plus(r.now))
	})
	return best, p.flaws(best, r, shares[best].plus(r.now), hotFill)
}

// flaws judges a standby, which should stay under a limit with its share of the owner's rooms.
// What may pass in a moment, such as a suspicion, is no flaw.
func (p *Placer) flaws(w *worker, r *room, share need, limit float64) int {
	switch {
	case w != nil && w.Heartbeat == nil && p.now.Sub(p.evidence.began) < guardLinger:
		return 0 // It has yet to find a store that has just started.
	case w == nil || w.failed != "" || w.Heartbeat == nil || !w.observed || w.draining():
		return flawMissing
	}
	flaws := closeness(&w.Observation, &r.owner.Observation)
	// A room that fills a worker by itself can do no better than an empty one.
	if after := w.now.plus(share); after.of(w.capacity) >= limit && after.seats > r.now.seats || w.standsBy.of(w.capacity) >= limit*standbyDuties {
		return flaws + flawFull
	}
	if w.backOff.until.Sub(p.now) > leastAvoidance || p.strands(w, r) || w.quarantined > 0 {
		flaws += flawAvoided
	}
	return flaws
}

// leastCloseness is 0 in a fleet with several zones, 1 in one with several hosts, and otherwise 2.
func (p *Placer) leastCloseness() int {
	least := 2
	if first := slices.IndexFunc(p.workers, (*worker).serving); first >= 0 {
		for _, w := range p.workers[first:] {
			if w.serving() {
				least = min(least, closeness(&w.Observation, &p.workers[first].Observation))
			}
		}
	}
	return least
}

// readyStandby returns a room's standby if that can take the room now, and else nil.
// One that is avoided will do, since it would have been replaced if there were a better one.
func (p *Placer) readyStandby(r *room) *worker {
	w := r.standby
	if w == nil || r.quarantined && w.now.seats > 0 || w.quarantined > 0 || !w.serving() || !p.reachable(w) || w.overloadedBy(r) || !w.fits(r.present()) {
		return nil
	}
	return w
}
