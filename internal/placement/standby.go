package placement

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/spell"
	"github.com/lanternwork/lantern/proto/logpb"
)

// A room's standby is the worker that its clients keep a checked path to, and so its best next owner.
// They keep one to a second standby too. Each change costs every client some work,
// so a standby is replaced only by one with fewer flaws.

const (
	// Standbys are reviewed within reviewSoon of a change in the fleet, and else at reviewTime for each room of the shard.
	reviewSoon, reviewTime = 500 * time.Millisecond, 500 * time.Microsecond
	// standbyLead is how long clients get to check their path to a new standby, before a move that can wait.
	standbyLead = time.Second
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

// standbys are a room's.
type standbys struct {
	// standby is the first. There is no second without it.
	standby, second *worker
	// standbySince is when either last changed. FirstIsNew means that the clients knew only the second until then.
	standbySince time.Time
	firstIsNew   bool
	// standbyOfLog says that the standby was not chosen for a meeting that runs, or is about to. It needs no second.
	standbyOfLog bool
}

// checkingFirst reports that the clients have had no time to check the first, whether they hear of it by signalling or in their media.
func (p *Placer) checkingFirst(r *room) bool {
	return r.firstIsNew && p.now.Sub(r.standbySince) < standbyLead //mutant:second-preferred
}

// onlySecondPaired reports that some clients may have yet to check the first.
func (p *Placer) onlySecondPaired(r *room) bool {
	untold := !p.gatewaySilent.IsZero() && r.standbySince.After(p.gatewaySilent)
	return p.checkingFirst(r) || r.firstIsNew && untold
}

// Standbys names those of a room. Either may be nil.
type Standbys struct {
	Room          string
	First, Second *logpb.Worker
	// FirstIsNew means that the clients have known only the second so far.
	FirstIsNew bool
}

// NewStandbys returns the rooms whose standbys have changed since the last call.
// One whose move has yet to be claimed is kept for a later call, since its clients need their present standbys for that move.
func (p *Placer) NewStandbys(unclaimed func(room string) bool) (changes []Standbys) {
	var later []*room
	for _, r := range p.newStandbys {
		switch {
		case p.rooms[r.name] != r:
		case unclaimed(r.name): //mutant:standby-until-claim
			later = append(later, r)
		default:
			changes = append(changes, Standbys{r.name, r.standby.asStandby(), r.second.asStandby(), r.firstIsNew})
		}
	}
	p.newStandbys = later
	return changes
}

func (w *worker) asStandby() *logpb.Worker {
	if w == nil {
		return nil
	}
	if w.Hello == nil {
		return w.named
	}
	named := proto.CloneOf(w.Identity)
	named.MediaAddresses = w.Hello.GetMediaAddresses()
	return named
}

// recallStandbys takes what an earlier leader has stored.
func (p *Placer) recallStandbys(r *room, stored *roomlog.Room, onOwnClock func(us int64) time.Time) {
	recall := func(named *logpb.Worker) *worker {
		if named == nil || named.GetId() == stored.Claim.GetOwner().GetId() {
			return nil
		}
		w := p.worker(named.GetId())
		w.named = named
		return w
	}
	r.standby, r.standbyOfLog = recall(stored.Standby), stored.Ended
	if r.standby != nil {
		r.second = recall(stored.StandbyDetails.GetSecond()) //mutant:recall-second
	}
	r.standbySince = onOwnClock(max(stored.StandbyDetails.GetChangedUs(), stored.Claim.GetTimeUs()))
	r.firstIsNew = stored.StandbyDetails.GetFirstIsNew()
}

// setStandbys reports whether that is a change.
func (p *Placer) setStandbys(r *room, first, second *worker) bool {
	if first == r.standby && second == r.second {
		return false
	}
	known := func(w *worker) bool { return w != nil && (w == r.standby || w == r.second) }
	r.firstIsNew = known(second) && !known(first)
	p.change(r, func() { r.standby, r.second = first, second })
	r.standbySince, p.newStandbys = p.now, append(p.newStandbys, r)
	return true
}

// setStandby makes a worker the first standby, finds the second to go with it, and reports whether that is a change.
func (p *Placer) setStandby(r *room, to *worker) bool {
	return p.setStandbys(r, to, p.secondTo(to, r))
}

// passOnStandbys follows a change of owner. Those that remain move up, and the search for others can wait.
func (p *Placer) passOnStandbys(r *room) {
	first, second := r.standby, r.second
	switch {
	case first == r.owner:
		first, second = second, nil //mutant:promote-second
	case second == r.owner:
		second = nil
	}
	p.setStandbys(r, first, second)
}

// firstStandby completes the standbys of a meeting that begins, or has just been handed over. That
// needs no pace, since they travel in the routes that the clients are about to get anyway.
func (p *Placer) firstStandby(r *room) {
	p.improveStandbys(r, r.owner.countShares())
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
	p.unavoidable = p.unavoidableFlaws()
	if p.now.Sub(p.stormAt) < settleTime {
		return
	}
	for range p.workers {
		w := p.workers[p.nextOwner%len(p.workers)]
		if w.serving() && !w.Suspect() && !p.reviewStandbys(w) {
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
func (p *Placer) reviewStandbys(owner *worker) bool {
	firstFlawed := func(r *room) bool { return p.firstFlaws(r, owner.shares) > p.unavoidable.ofFirst }
	flawed := func(r *room) bool {
		reviewed := owner.rooms[r.name] == r && r.next == nil
		return reviewed && (firstFlawed(r) || p.wantsOtherSecond(r))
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
		onlySecond := slices.DeleteFunc(slices.Clone(owner.flawed), firstFlawed)
		owner.flawed = append(slices.DeleteFunc(owner.flawed, func(r *room) bool { return !firstFlawed(r) }), onlySecond...)
	}
	for ; len(owner.flawed) > 0; owner.flawed = owner.flawed[1:] {
		p.hurry()
		if !owner.standbyPace.idle(p.now) {
			return true
		}
		if !p.standbyPace.idle(p.now) || !p.maySearch() {
			return false
		}
		if r := owner.flawed[0]; flawed(r) && p.improveStandbys(r, owner.shares) {
			p.paceStandbys(r)
		}
	}
	return true
}

// improveStandbys reports whether it has changed any. It keeps the shares of the room's owner up to date.
func (p *Placer) improveStandbys(r *room, shares map[*worker]need) bool {
	first := r.standby
	if present := p.firstFlaws(r, shares); present > p.unavoidable.ofFirst {
		if to, flaws := p.bestStandby(r, shares); flaws < present || present == flawMissing {
			shares[first], shares[to] = shares[first].minus(r.now), shares[to].plus(r.now)
			first = to
		}
	}
	return p.setStandby(r, first)
}

func (p *Placer) firstFlaws(r *room, shares map[*worker]need) int {
	return p.flaws(r.standby, r, shares[r.standby], maxLoad)
}

func (p *Placer) paceStandbys(r *room) {
	ofOwner, ofShard := signallingTime(r), p.shardTime(r)
	if r.owner.Heartbeat.GetLoad() >= hotFill { //mutant:hot-standbys
		ofOwner, ofShard = hotSlowdown*ofOwner, hotSlowdown*ofShard
	}
	r.owner.standbyPace.spend(p.now, ofOwner)
	p.standbyPace.spend(p.now, ofShard)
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
		rank := penaltyFlaw*float64(p.flaws(w, r, shares[w].plus(r.now), hotFill)) + w.fill(w.standsBy.plus(shares[w].times(4)).plus(r.now))
		if w != r.second && p.ownFlaws(r.second) != flawMissing && closeness(w, r.second) > p.unavoidable.ofFirst {
			rank += penaltyNear // The second would have to be replaced too.
		}
		return rank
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
	if p.expected(w) {
		return 0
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
	return flaws + closeness(w, r.owner)
}

// expected reports a worker that has yet to find a store that has just started.
func (p *Placer) expected(w *worker) bool {
	return w != nil && w.Heartbeat == nil && p.Health.Age() < health.GuardLinger
}

// closeness is 0 for workers in different zones, 1 for those on different hosts, and otherwise 2.
func closeness(a, b *worker) int { return health.Closeness(&a.Observation, &b.Observation) }

// unavoidable has the flaws that are no reason to look for another standby.
type unavoidable struct {
	// ofFirst is the least closeness of two workers, and ofSecond that of a third to the nearer of those.
	ofFirst, ofSecond int
}

func (p *Placer) unavoidableFlaws() unavoidable {
	if p.Health.Gateways() == 0 {
		return unavoidable{flawMissing - 1, flawMissing - 1}
	}
	serving := slices.DeleteFunc(slices.Clone(p.workers), func(w *worker) bool { return !w.serving() })
	least := unavoidable{2, 2}
	var farthest *worker
	for _, w := range serving {
		if near := closeness(w, serving[0]); farthest == nil || near < least.ofFirst {
			least.ofFirst, farthest = near, w
		}
	}
	for _, w := range serving {
		least.ofSecond = min(least.ofSecond, max(closeness(w, serving[0]), closeness(w, farthest)))
	}
	return least
}

// readyStandby returns a room's standby if that can take the room now, and else nil.
// One that is avoided will do, since it would have been replaced if there were a better one.
func (p *Placer) readyStandby(r *room) *worker {
	if p.canTake(r.standby, r) && r.standby.fits(r.present()) && r.standby.serving() {
		return r.standby
	}
	return nil
}

// pairedWorker returns a worker that can take a room now and move its clients with no gateway, or nil.
func (p *Placer) pairedWorker(r *room) *worker {
	paired := []*worker{r.standby}
	paired = append(paired, r.second) //mutant:second-takes-over
	// After that the first is the better hope, since workers and clients of the last release keep no pair to the second.
	if p.checkingFirst(r) {
		slices.Reverse(paired)
	}
	paired = slices.DeleteFunc(paired, func(w *worker) bool {
		if !p.canTake(w, r) {
			return true
		}
		// One that drains will pass the room on with no gap, unless it has a deadline.
		passesOn := w.Heartbeat.GetStopWithinMs() == 0 //mutant:draining-standby
		return !w.serving() && !passesOn
	})
	if len(paired) == 0 {
		return nil
	}
	// Seats only guide placement. Balance evens them out with no gap, and any other worker would cost everybody a restart of ICE.
	hasSeats := slices.IndexFunc(paired, func(w *worker) bool { return w.fits(r.present()) })
	return paired[max(hasSeats, 0)]
}

func (p *Placer) canTake(w *worker, r *room) bool {
	if w == nil || !w.Alive() {
		return false
	}
	// A suspicion mostly passes in a moment, and without gateways the clients would find no other worker.
	awaited := p.Health.NoGateways() && w.Suspect() && w.Heard()
	quarantined := r.quarantined && w.now.seats > 0 || w.quarantined > 0
	outOfReach := !w.Reachable() && !awaited
	return !outOfReach && !quarantined && !w.overloadedBy(r)
}
