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
	// standbySeats is how many people a worker stands by for, for each of its seats.
	standbySeats = 2
)

// A standby's flaws add up, and each outweighs all lesser ones. Closeness to the owner, from 0 to 2, is the least.
const (
	flawFull = 4 << iota
	flawAvoided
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
	r.change(func() { r.standby = to })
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
	if !p.namesStandbys || p.now.Sub(p.reserve.stormAt) < settleTime {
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
	present := func(r *room) int { return p.flaws(r.standby, r, shares[r.standby], fullLoad) }
	due := func(r *room) bool {
		return !r.Ended && r.next == nil && p.now.Sub(r.searchedAt) >= 2*reviewEvery && present(r) > unavoidable
	}
	for _, r := range p.settled(owner, settleTime, due) {
		if !ready() {
			p.hurry()
			return false
		}
		r.searchedAt = p.now
		if to, flaws := p.bestStandby(r, shares); flaws < present(r) || present(r) == flawMissing {
			shares[r.standby] -= r.seats()
			if shares[to] += r.seats(); p.setStandby(r, to) {
				owner.standbyPace.spend(p.now, signallingTime(r)*time.Duration(owner.shards()))
				p.standbyPace.spend(p.now, p.sharedTime(signallingTime(r), owner.shards()))
			}
		}
	}
	return true
}

// shares returns what each standby would get if a worker failed.
func (w *worker) shares() map[*worker]int {
	shares := map[*worker]int{}
	for _, r := range w.rooms {
		shares[r.standby] += r.seats()
	}
	return shares
}

// bestStandby returns a worker other than a room's present standby, or nil, and its flaws.
func (p *Placer) bestStandby(r *room, shares map[*worker]int) (best *worker, flaws int) {
	best = p.cheapest(func(w *worker) float64 {
		if w == r.owner || w == r.standby || !w.serving() || !w.inReach() {
			return math.Inf(1)
		}
		// One owner's rooms would all arrive at once, so they count far more than the worker's other duties.
		return penaltyFlaw*float64(p.flaws(w, r, shares[w]+r.seats(), maxLoad)) + p.fill(w, w.standsBy+4*shares[w]+r.seats())
	})
	return best, p.flaws(best, r, shares[best]+r.seats(), maxLoad)
}

// flaws judges a standby, which should stay under a limit with its share of the owner's rooms.
// What may pass in a moment, such as a suspicion, is no flaw.
func (p *Placer) flaws(w *worker, r *room, share int, limit float64) int {
	switch {
	case w != nil && w.Heartbeat == nil && p.now.Sub(p.evidence.began) < guardLinger:
		return 0 // It has yet to find a store that has just started.
	case w == nil || w.failed != "" || w.Heartbeat == nil || !w.observed || w.draining():
		return flawMissing
	}
	flaws := closeness(&w.Observation, &r.owner.Observation)
	// A room that fills a worker by itself can do no better than an empty one.
	if p.fill(w, share+w.seats-w.weight) >= limit && w.seats+w.elsewhere+share > r.seats() || float64(w.standsBy) >= limit*standbySeats*float64(w.capacity()) {
		flaws += flawFull
	}
	if p.now.Before(w.trustedAt) || p.sidelined(w) || p.now.Before(w.shunnedUntil) || p.unproven(w) || p.avoided(w, r) || w.quarantined > 0 {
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

// readyStandby returns a room's standby if that can take the room now, beside what is arriving there. Else it returns nil.
func (p *Placer) readyStandby(r *room) *worker {
	w := r.standby
	if w == nil || r.quarantined || r.suspect() || w.Lost() || !p.welcoming(w) || p.flaws(w, r, 0, math.Inf(1)) >= flawAvoided || p.overloads(r, w) || !w.fits(r.present()) {
		return nil
	}
	return w
}
