package placement

import (
	"cmp"
	"math"
	"time"
)

const (
	// maxLoad is the load from which a worker gets no new rooms, and fullLoad the one
	// from which nobody more may join those that it has. A loop falls behind at 1.
	maxLoad, fullLoad = 0.8, 0.9
	// The fleet as a whole stops stormMargin short of both, since the takeover that it plans for
	// costs more than the calls do afterwards. The margin is there to be used: it is waived while
	// a worker is missing, and for stormTime after a failure.
	stormMargin, stormTime = 0.1, 5 * time.Second
	// It is not waived within crowdMemory of refusing joins or rooms, or the crowd that waits would take it.
	crowdMemory = time.Minute
	// While others have room, a worker at fullLoad refuses joins once no room has left it for fullPatience.
	fullPatience = 2 * time.Second
	// Full workers are told so every fullEvery.
	fullEvery = 100 * time.Millisecond
	// FullLife is how long that holds.
	FullLife = 5 * fullEvery
	// maxGrowth bounds how far a worker's load is projected from the people that it has yet to
	// report. A handful of people say little of what each one costs.
	maxGrowth = 1.5
	// reserveMemory is how long the reserve stands in for workers that have gone. After
	// that they are not coming back, and the rest must keep a reserve of their own.
	reserveMemory = 5 * time.Minute
	// In a fleet of more than rushRooms workers, one that got rushShare of the last rushRooms
	// within rushTime gets the next only if the others are hot.
	rushShare, rushRooms, rushTime = 2, 4, 2 * time.Second
)

// reserve works out how much of the fleet may be used. All its figures are seats.
type reserve struct {
	// serving is what the workers that take rooms have, and afterLoss what would be left after the loss that is planned for.
	serving, afterLoss int
	// allowed is the greatest afterLoss since allowedAt.
	allowed   int
	allowedAt time.Time
	// exhausted means that joins are refused everywhere.
	exhausted bool
	// crowdAt is when newcomers were last refused to keep the margin, and noRoomAt when a room last was for the fleet's load.
	crowdAt, noRoomAt time.Time
	nextFull          time.Time
	// stormAt is when a worker last failed with people on it, and calm holds while the load would let joins in.
	stormAt time.Time
	calm    spell
	influx  influx
}

func (r *reserve) usable() int { return min(r.allowed, r.serving) }

func (w *worker) serving() bool { return w.alive() && !w.draining() }

// keepReserve brings the reserve up to date, and says which workers must refuse joins.
func (p *Placer) keepReserve() {
	r, serving := &p.reserve, 0
	for _, w := range p.workers {
		if w.serving() {
			serving += w.capacity()
		}
		rooms := w.Heartbeat.GetRooms()
		w.full.track(p.now, w.load >= fullLoad && rooms >= w.roomsBefore)
		w.roomsBefore = rooms
	}
	if serving != r.serving {
		r.serving, r.afterLoss = serving, serving-p.plannedLoss(serving)
	}
	if r.afterLoss >= r.allowed || p.now.Sub(r.allowedAt) > reserveMemory {
		r.allowed, r.allowedAt = r.afterLoss, p.now
	}
	if p.now.Before(r.nextFull) {
		return
	}
	r.nextFull = p.now.Add(fullEvery)
	// Those who were refused all try again, and would flood in at every dip of the load.
	load := p.usableShare(func(w *worker) float64 { return p.projected(w, 1) }) + p.margin()
	// A failure is such a dip, since successors are slow to report the load that they have taken over.
	r.calm.track(p.now, load < maxLoad)
	dip := p.storming() && !r.calm.lasted(p.now, stormTime)
	if r.exhausted = serving > 0 && (load >= fullLoad || r.exhausted && (load >= maxLoad || dip)); r.exhausted {
		r.crowdAt = p.now
	}
	// A rush may yet fit, so it only waits until its load shows.
	rushing := max(p.rushLoad(), p.usableShare(func(w *worker) float64 { return p.projected(w, maxGrowth) }))+p.margin() >= fullLoad && serving > 0
	for _, w := range p.workers {
		switch {
		case !w.alive():
		case r.exhausted || w.full.lasted(p.now, fullPatience):
			p.plan.Full = append(p.plan.Full, w.ID)
		case rushing:
			p.plan.Rushed = append(p.plan.Rushed, w.ID)
		}
	}
}

// plannedLoss is the largest zone. A fleet in one zone can only plan for the loss of a host,
// one host for a worker, a lone worker for nothing, and none holds back more than a third.
func (p *Placer) plannedLoss(serving int) int {
	zone := func(o *Observation) string { return cmp.Or(o.Hello.GetZone(), o.host()) }
	for _, label := range []func(*Observation) string{zone, (*Observation).host, (*Observation).process} {
		shares, largest := map[string]int{}, 0
		for _, w := range p.workers {
			if w.serving() {
				share := label(&w.Observation)
				shares[share] += w.capacity()
				largest = max(largest, shares[share])
			}
		}
		if largest < serving {
			return min(largest, serving/3)
		}
	}
	return 0
}

// fleetLoad is the load that the workers would have if only the usable part of the fleet were left.
// Rooms are refused by it, so it is projected no further than a report has shown.
func (p *Placer) fleetLoad() float64 {
	return p.usableShare(func(w *worker) float64 { return min(p.projected(w, maxGrowth), max(w.load, w.lastLoad)) })
}

// usableShare is what the live workers' loads take of the usable part of the fleet.
func (p *Placer) usableShare(load func(*worker) float64) float64 {
	var used float64
	for _, w := range p.workers {
		if w.alive() {
			used += load(w) * float64(w.capacity())
		}
	}
	return used / float64(max(p.reserve.usable(), 1))
}

// projected scales a worker's load to its head count, by a factor of most at most.
func (p *Placer) projected(w *worker, most float64) float64 {
	growth := float64(w.participants+w.elsewhere) / max(w.reported, 1)
	return w.load * min(p.reserve.influx.project(growth), most)
}

func (p *Placer) storming() bool { return p.now.Sub(p.reserve.stormAt) < stormTime }

func (p *Placer) margin() float64 {
	if r := &p.reserve; (r.afterLoss < r.allowed || p.storming()) && p.now.Sub(r.crowdAt) > crowdMemory {
		return 0
	}
	return stormMargin
}

// Crowded reports that even the smallest new room would be refused.
func (p *Placer) Crowded() bool { return !p.hasSpace(&room{}) }

func (p *Placer) hasSpace(r *room) bool {
	// The load dips after a failure, so a fleet that had no space just before it has none until the storm is over.
	dip := p.storming() && p.reserve.stormAt.Sub(p.reserve.noRoomAt) < stormTime
	return p.hasSeats(r) && !p.reserve.exhausted && !p.tooLoadedForRooms() && !dip
}

func (p *Placer) tooLoadedForRooms() bool { return p.fleetLoad()+p.margin() >= maxLoad }

// admit returns the owner for a new room, or nil if the fleet is full.
func (p *Placer) admit(r *room) *worker {
	if p.tooLoadedForRooms() {
		if p.reserve.noRoomAt = p.now; p.margin() > 0 {
			p.reserve.crowdAt = p.now
		}
	}
	if !p.hasSpace(r) {
		return nil
	}
	owner := p.cheapest(func(w *worker) float64 {
		if w.draining() || w.load >= maxLoad {
			return math.Inf(1)
		}
		cost := p.cost(w, r) + w.crowding(r)
		if r.Expected == 0 && p.rushed(w) {
			return max(cost, hotFill)
		}
		return cost
	})
	if owner != nil && r.Expected == 0 {
		p.newest = append(p.newest[max(len(p.newest)+1-rushRooms, 0):], opening{owner, p.now})
	}
	return owner
}

// opening is a room that began with no announcement.
type opening struct {
	owner *worker
	at    time.Time
}

// rushed reports whether a worker has had its share of the rooms that have just begun. Any of those may be an all-hands.
func (p *Placer) rushed(w *worker) bool {
	count := 0
	for _, o := range p.newest {
		if o.owner == w && p.now.Sub(o.at) < rushTime {
			count++
		}
	}
	return count >= rushShare && len(p.workers) > rushRooms
}

// hasSeats reports whether the usable part of the fleet could seat everyone, with this room.
func (p *Placer) hasSeats(r *room) bool {
	var taken, largestWorker int
	for _, w := range p.workers {
		if taken += w.taken(); w.serving() {
			largestWorker = max(largestWorker, w.capacity())
		}
	}
	// However many people are announced, a room takes one worker at most.
	return taken == 0 || taken+min(r.seats(), largestWorker) <= p.reserve.usable()
}

// canCarry reports whether the serving workers that pass a test have the seats
// for the whole fleet's rooms, and would stay within a load.
func (p *Placer) canCarry(limit float64, sound func(*worker) bool) bool {
	var taken, seats int
	var used float64
	for _, w := range p.workers {
		if w.failed == "" {
			taken, used = taken+w.taken(), used+w.load*float64(w.capacity())
		}
		if w.serving() && sound(w) {
			seats += w.capacity()
		}
	}
	return seats > 0 && taken <= seats && used <= limit*float64(seats)
}
