package placement

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/spell"
)

// A room's standby is the worker that its clients keep a checked path to, and so its best next owner.
// Each change costs every client some work, so a standby is replaced only by one with fewer flaws.

const (
	// Standbys are reviewed within reviewSoon of a change in the fleet, and else at reviewTime for each room of the shard.
	reviewSoon, reviewTime = 500 * time.Millisecond, 500 * time.Microsecond
	// standbyLead is how long clients get to check their path to a new standby, before a move that can wait.
	standbyLead = time.Second
	// pairsLinger is a second short of how long a worker keeps the pairs of a room that it no longer stands by for.
	pairsLinger = 9 * time.Second
	// A hot worker's rooms get new standbys hotSlowdown times more slowly, since its calls come first.
	hotSlowdown = 4
	// standbyDuties is how many times its capacity a worker stands by for.
	standbyDuties = 2
)

// A standby's flaws add up, and each outweighs all lesser ones. Closeness to the owner, from 0 to 2, is the least.
const (
	flawMemory = 4 << iota
	flawAvoided
	flawFull
	flawMissing
)

// NewStandbys returns the rooms whose standbys have changed since the last call. A room that is left with none has no Worker.
// One whose move has yet to be claimed is kept for a later call, since its clients need their present standby for that move.
func (p *Placer) NewStandbys(unclaimed func(room string) bool) (changes []Successor) {
	var later []*room
	for _, r := range p.newStandbys {
		switch {
		case p.rooms[r.name] != r:
		case unclaimed(r.name): //mutant:standby-until-claim
			later = append(later, r)
		case r.standby == nil:
			changes = append(changes, Successor{Room: r.name})
		default:
			named := proto.CloneOf(r.standby.Identity)
			named.MediaAddresses = r.standby.Hello.GetMediaAddresses()
			changes = append(changes, Successor{r.name, named})
		}
	}
	p.newStandbys = later
	return changes
}

// setStandby reports whether that is a change.
func (p *Placer) setStandby(r *room, to *worker) bool {
	if to == r.standby {
		return false
	}
	if r.standby != nil && to != nil {
		r.former, r.formerSince = r.standby, p.now
	}
	p.change(r, func() { r.standby = to })
	r.standbySince, p.newStandbys = p.now, append(p.newStandbys, r)
	return true
}

// firstStandby gives a standby to a meeting that begins, or has just been handed over. That needs
// no pace, since it travels in the routes that the clients are about to get anyway.
func (p *Placer) firstStandby(r *room) {
	if r.standby == nil {
		to, _ := p.bestStandby(r, r.owner.countShares())
		p.setStandby(r, to)
	}
}

// keepStandbys replaces the standbys that are missing or flawed. It waits until a takeover is over.
func (p *Placer) keepStandbys() {
	changed := false
	for _, w := range p.workers {
		flaws := p.ownFlaws(w)
		changed, w.flawsAsStandby = changed || flaws != w.flawsAsStandby, flaws
	}
	if changed {
		for _, w := range p.workers {
			w.reviewBy(p.now.Add(reviewSoon))
		}
	}
	if p.now.Sub(p.stormAt) < settleTime {
		return
	}
	unavoidable := p.leastCloseness()
	if p.Health.Gateways() == 0 {
		unavoidable = flawMissing - 1
	}
	for range p.workers {
		w := p.workers[p.nextOwner%len(p.workers)]
		if w.serving() && !w.Suspect() && !p.reviewStandbys(w, unavoidable) {
			return
		}
		p.nextOwner++
	}
}

func (w *worker) reviewBy(at time.Time) {
	if at.Before(w.nextReview) {
		w.nextReview = at
	}
}

// reviewStandbys goes on looking for better standbys for an owner's rooms. It reports false if the shard has no time left for that.
func (p *Placer) reviewStandbys(owner *worker, unavoidable int) bool {
	present := func(r *room) int { return p.flaws(r.standby, r, owner.shares[r.standby], maxLoad) }
	flawed := func(r *room) bool {
		return owner.rooms[r.name] == r && r.next == nil && present(r) > unavoidable
	}
	if len(owner.flawed) == 0 && !p.now.Before(owner.nextReview) {
		if !p.maySearch() {
			return false
		}
		owner.nextReview, owner.shares = p.now.Add(max(reviewTime*time.Duration(len(p.rooms)), 2*reviewSoon)), owner.countShares()
		for _, r := range owner.rooms {
			if p.now.Sub(r.claimed) < settleTime {
				owner.reviewBy(spell.Later(r.claimed.Add(settleTime), p.now.Add(reviewSoon)))
			} else if flawed(r) {
				owner.flawed = append(owner.flawed, r)
			}
		}
		slices.SortFunc(owner.flawed, suspectsFirst)
	}
	for ; len(owner.flawed) > 0; owner.flawed = owner.flawed[1:] {
		p.hurry()
		if !owner.standbyPace.idle(p.now) {
			return true
		}
		if !p.standbyPace.idle(p.now) || !p.maySearch() {
			return false
		}
		if r := owner.flawed[0]; flawed(r) {
			p.improveStandby(r, present(r))
		}
	}
	return true
}

func (p *Placer) improveStandby(r *room, present int) {
	former, shares := r.standby, r.owner.shares
	if to, flaws := p.bestStandby(r, shares); (flaws < present || present == flawMissing) && p.setStandby(r, to) {
		shares[former], shares[to] = shares[former].minus(r.now), shares[to].plus(r.now)
		ofOwner, ofShard := signallingTime(r), p.shardTime(r)
		if r.owner.Heartbeat.GetLoad() >= hotFill { //mutant:hot-standbys
			ofOwner, ofShard = hotSlowdown*ofOwner, hotSlowdown*ofShard
		}
		r.owner.standbyPace.spend(p.now, ofOwner)
		p.standbyPace.spend(p.now, ofShard)
	}
}

// countShares returns what each standby would get if a worker failed.
func (w *worker) countShares() map[*worker]need {
	shares := map[*worker]need{}
	for _, r := range w.rooms {
		shares[r.standby] = shares[r.standby].plus(r.now)
	}
	return shares
}

// bestStandby returns a worker other than a room's present standby, or nil, and its flaws.
func (p *Placer) bestStandby(r *room, shares map[*worker]need) (best *worker, flaws int) {
	best = cheapestOf(p.sample(&p.nextSample), func(w *worker) float64 {
		if w == r.owner || w == r.standby || !w.serving() || !w.InReach() {
			return math.Inf(1)
		}
		// One owner's rooms would all arrive at once, so they count far more than the worker's other duties.
		return penaltyFlaw*float64(p.flaws(w, r, shares[w].plus(r.now), hotFill)) + w.fill(w.standsBy.plus(shares[w].times(4)).plus(r.now))
	})
	return best, p.flaws(best, r, shares[best].plus(r.now), hotFill)
}

// ownFlaws judges a worker as the standby of any room. What may pass in a moment, such as a suspicion, is no flaw.
func (p *Placer) ownFlaws(w *worker) int {
	switch {
	case w != nil && p.mayReturnAsStandby(w):
		return flawAvoided
	case w == nil || w.Failed() || w.Heartbeat == nil || !w.Observed() || w.draining():
		return flawMissing
	case w.AvoidedFor() > health.LeastAvoidance || w.quarantined > 0:
		return flawAvoided
	case w.shortOfMemory():
		return flawMemory
	}
	return 0
}

// mayReturnAsStandby reports whether a failed worker is a better hope than another, of which clients could not be told.
func (p *Placer) mayReturnAsStandby(w *worker) bool {
	return p.Health.Gateways() == 0 && w.MayReturn()
}

// flaws judges it for one room. It should stay under a limit with its share of the owner's rooms.
func (p *Placer) flaws(w *worker, r *room, share need, limit float64) int {
	if w != nil && w.Heartbeat == nil && p.Health.Age() < health.GuardLinger {
		return 0 // It has yet to find a store that has just started.
	}
	flaws := p.ownFlaws(w)
	if flaws == flawMissing {
		return flaws
	}
	// A room that fills a worker by itself can do no better than an empty one.
	if after := w.now.plus(share); after.of(w.capacity) >= limit && after.seats > r.now.seats || w.standsBy.of(w.capacity) >= limit*standbyDuties {
		flaws = flawFull
	} else if p.strands(w, r) {
		flaws = flawAvoided
	}
	return flaws + health.Closeness(&w.Observation, &r.owner.Observation)
}

// leastCloseness is 0 in a fleet with several zones, 1 in one with several hosts, and otherwise 2.
func (p *Placer) leastCloseness() int {
	least := 2
	if first := slices.IndexFunc(p.workers, (*worker).serving); first >= 0 {
		for _, w := range p.workers[first:] {
			if w.serving() {
				least = min(least, health.Closeness(&w.Observation, &p.workers[first].Observation))
			}
		}
	}
	return least
}

// readyStandby returns a room's standby if that can take the room now, and else nil.
// One that is avoided will do, since it would have been replaced if there were a better one.
func (p *Placer) readyStandby(r *room) *worker {
	if p.canTake(r.standby, r) && r.standby.serving() {
		return r.standby
	}
	return nil
}

// pairedWorker returns a worker that can take a room now and move its clients with no gateway, or nil. A standby
// that was replaced keeps its pairs for a time. A drain's destination, which takes its place, may share the owner's zone.
func (p *Placer) pairedWorker(r *room) *worker {
	paired := []*worker{r.standby}
	if r.former != r.owner && p.now.Sub(r.formerSince) <= pairsLinger {
		paired = append(paired, r.former) //mutant:former-standby
	}
	paired = slices.DeleteFunc(paired, func(w *worker) bool { return !p.canTake(w, r) })
	if i := slices.IndexFunc(paired, (*worker).serving); i >= 0 {
		return paired[i]
	}
	// One that drains will pass the room on with no gap. Clients that count on it would be slow to look for any other.
	if i := slices.IndexFunc(paired, func(w *worker) bool { return w.Heartbeat.GetStopWithinMs() == 0 }); i >= 0 { //mutant:draining-standby
		return paired[i]
	}
	return nil
}

func (p *Placer) canTake(w *worker, r *room) bool {
	if w == nil || !w.Alive() {
		return false
	}
	// A suspicion mostly passes in a moment, and without gateways the clients would find no other worker.
	awaited := p.Health.NoGateways() && w.Suspect() && w.Heard()
	quarantined := r.quarantined && w.now.seats > 0 || w.quarantined > 0
	full := w.overloadedBy(r) || !w.fits(r.present())
	outOfReach := !w.Reachable() && !awaited
	return !outOfReach && !quarantined && !full
}
