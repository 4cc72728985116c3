package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	rules "github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// LargeRoom is the size from which rooms are kept on separate workers. A large
	// room's handoff keeps a core busy, so two of them would wait for each other.
	LargeRoom = 500
	// newRoomHeadroom stands in for people who have not joined yet, so that a
	// burst of new rooms does not all go to the worker that was emptiest.
	newRoomHeadroom  = 6
	headroomHalfLife = time.Second
	// loadMemory smooths a worker's reports, so that a burst of keyframes moves nothing.
	loadMemory = time.Second
	// idleNoise is a load that says nothing of what people cost.
	idleNoise = 0.05
)

type room struct {
	name string
	roomlog.Traits
	owner *worker
	// previous had the room before that, in this term.
	previous *worker
	// preloaded is the successor that was asked to load the room when its owner became a suspect.
	preloaded *worker
	// standby was chosen at standbySince, and searchedAt is when a better one was last looked for.
	standby                  *worker
	standbySince, searchedAt time.Time
	// next is where a planned move is about to take the room, and why is the reason.
	next *worker
	why  string
	// headroom is how many more people the room seems about to have.
	headroom int
	claimed  time.Time
	released bool
	// These are when it was last moved for balance, and for what its clients suffered.
	balancedAt, fledAt time.Time
	// leftFill is the fill of the worker that it last left for balance, and broughtLoad means that the move reversed the gap.
	leftFill    float64
	broughtLoad bool
	crashHistory
	rescue
}

// seats is what the room is owed, for admission.
func (r *room) seats() int {
	if r.Ended {
		return 0
	}
	return max(r.present(), r.announced())
}

// present is what the room needs now.
func (r *room) present() int { return int(max(r.Participants, 1)) }

func (r *room) announced() int { return int(min(r.Expected, rules.MaxParticipants)) }

// weight is what the room is likely to need soon, for spreading.
func (r *room) weight() int { return max(r.seats(), int(r.Participants)+r.headroom) }

func (r *room) large() bool { return r.seats() >= LargeRoom }

// change keeps the workers' sums right while edit changes the room.
func (r *room) change(edit func()) {
	r.count(-1)
	edit()
	r.count(1)
}

// largestFirst orders rooms so that the small ones fill the gaps.
func largestFirst(a, b *room) int {
	return cmp.Or(cmp.Compare(b.weight(), a.weight()), cmp.Compare(a.name, b.name))
}

type worker struct {
	Observation
	identity *logpb.Worker
	// observed means that the worker was in the observer's last view.
	observed bool
	listed   bool
	// drained is an operator's word on this process, and cordoned on its name.
	drained, cordoned bool
	// prepared means that its rooms have been preloaded for its present silence.
	prepared bool
	standing
	reach
	sickness

	rooms map[string]*room
	// These are sums over the rooms that it owns. Leaving counts those that are bound for another worker.
	participants, largeOwned, quarantined, leaving int
	// These are sums over the rooms that it will own once the planned moves are over.
	seats, weight, large int
	// standsBy is the weight of the rooms that it stands by for.
	standsBy int
	// elsewhere and largeElsewhere count the worker's participants and large rooms in other shards.
	elsewhere, largeElsewhere int
	// load and reported are the smoothed load and participants of its heartbeats, and lastLoad is the last one's.
	load, reported, lastLoad float64

	// arriving is the weight of the rooms moved here in this step.
	arriving int
	// pace bounds planned moves, both from and to the worker, and hostPace those to its host.
	pace, hostPace pace
	// standbyPace bounds the changes of its rooms' standbys, which are next checked at nextReview.
	standbyPace pace
	nextReview  time.Time
	// heavy holds while the worker should shed rooms, and full while it is at fullLoad.
	heavy, full spell
	// roomsBefore is how many rooms it reported at the last step.
	roomsBefore uint32
	trial
	// waiting says why its drain cannot go on, and stuck for how long. A Plan has told of stallTold.
	waiting, stallTold string
	stuck              spell
	// shedAt is when it last gave up a room for balance.
	shedAt time.Time
}

func (w *worker) adopt(r *room) {
	r.owner, w.rooms[r.name] = w, r
	r.count(1)
}

func (w *worker) disown(r *room) {
	delete(w.rooms, r.name)
	r.count(-1)
}

// count adds the room to the workers' sums, or takes it out.
func (r *room) count(sign int) {
	w := cmp.Or(r.next, r.owner)
	r.owner.participants += sign * int(r.Participants)
	w.seats += sign * r.seats()
	w.weight += sign * r.weight()
	if r.large() {
		w.large += sign
		r.owner.largeOwned += sign
	}
	if r.quarantined {
		r.owner.quarantined += sign
	}
	if r.next != nil {
		r.owner.leaving += sign
	} else if r.standby != nil {
		r.standby.standsBy += sign * r.weight()
	}
}

// alive reports whether the leader could hand the worker a room right now.
func (w *worker) alive() bool { return w.Heartbeat != nil && w.failed == "" && !w.Closed }

// shards is how many shards place rooms on the worker, each unaware of the others' plans.
func (w *worker) shards() int { return max(int(w.Hello.GetShards()), 1) }

// home reports whether this shard has the first call on a worker. Each worker has one home shard.
func (w *worker) home() bool { return w.ID%uint64(w.shards()) == uint64(w.Hello.GetShard()) }

func (w *worker) largeRooms() int { return w.large + w.largeElsewhere }

// draining includes a drain that only other shards remember.
func (w *worker) draining() bool {
	return w.drainsHere() || slices.ContainsFunc(w.Heartbeat.GetDrainedIn(), func(shard uint32) bool { return shard != w.Hello.GetShard() })
}

func (w *worker) drainsHere() bool { return w.drained || w.cordoned || w.Heartbeat.GetStopping() }

func (w *worker) capacity() int { return max(int(w.Heartbeat.GetCapacity()), 1) }

// taken is how many of the worker's seats are spoken for.
func (w *worker) taken() int { return min(w.seats+w.elsewhere, w.capacity()) }

// fits reports whether the worker has seats for a room. An empty one takes any.
func (w *worker) fits(seats int) bool { return w.taken() == 0 || w.taken()+seats <= w.capacity() }

// crowding is what a worker costs for lacking a room's seats. Those that are only announced are a preference.
func (w *worker) crowding(r *room) float64 {
	switch {
	case w.fits(r.seats()):
		return 0
	case w.fits(r.present()):
		return penaltyTight
	// Joins heed only the load, so a room can outgrow the seats of every worker. It has at most its owner's load.
	case r.owner != nil && r.present() >= w.capacity() && w.load+r.owner.load*float64(r.owner.capacity())/float64(w.capacity()) < fullLoad:
		return penaltyTight
	}
	return math.Inf(1)
}

// fill is the share of a worker that would be in use with extra more people: by
// seats or by load, whichever is more. The load is projected from the last
// reports, so that a room counts from the moment that it is placed.
func (p *Placer) fill(w *worker, extra int) float64 {
	people := w.weight + w.elsewhere + extra
	return max(float64(people)/float64(w.capacity()), w.loadWith(people, p.intensity))
}

// loadWith is the load that a worker would have with so many people.
func (w *worker) loadWith(people int, intensity float64) float64 {
	return w.load + intensity*(float64(people)-w.reported)/float64(w.capacity())
}

// overloads reports whether a room would bring a worker that has other people to maxLoad.
func (p *Placer) overloads(r *room, w *worker) bool {
	others := max(w.participants, w.seats) + w.elsewhere
	seats := p.busyIntensity * float64(r.present())
	// The room costs no more than all that its owner carries. One that has failed may not have reported that yet.
	if r.owner.failed == "" {
		seats = min(seats, r.owner.load*float64(r.owner.capacity()))
	}
	heavy := w.loadWith(others, p.busyIntensity) + seats/float64(w.capacity())
	return others > 0 && max(w.loadWith(others+r.present(), p.intensity), heavy) >= maxLoad
}

func (p *Placer) observe(now time.Time, view []Observation) {
	share := min(float64(now.Sub(p.now))/float64(loadMemory), 1)
	p.now = now
	for _, w := range p.workers {
		w.observed, w.arriving = false, 0
	}
	var load, busyLoad, seats float64
	var headroom, homes int
	for _, o := range view {
		w := p.worker(o.ID)
		weight := share
		if w.Heartbeat == nil {
			weight = 1
		}
		w.Observation, w.observed = o, true
		w.identity = cmp.Or(o.Hello.GetWorker(), w.identity)
		p.applyCordon(w)
		if w.shards() > 1 {
			w.largeElsewhere = max(int(o.Heartbeat.GetLargeRooms())-w.largeOwned, 0)
			w.elsewhere = max(int(o.Heartbeat.GetParticipants())-w.participants, 0)
			if w.failed != "" { // Every shard has moved its rooms, whatever its last heartbeat says.
				w.elsewhere, w.largeElsewhere = 0, 0
			}
		}
		if reported := float64(o.Heartbeat.GetLoad()); reported >= 0 { // Not NaN.
			w.lastLoad = min(reported, 1)
			w.load += weight * (w.lastLoad - w.load)
		}
		w.reported += weight * (float64(o.Heartbeat.GetParticipants()) - w.reported)
		if w.alive() {
			load, busyLoad, seats = load+w.load, busyLoad+max(w.load-idleNoise, 0), seats+w.reported/float64(w.capacity())
		}
		if w.alive() && w.home() {
			headroom, homes = headroom+w.weight-w.participants, homes+1
		}
	}
	p.intensity, p.homeHeadroom = max((load+idleNoise)/(seats+idleNoise), 1), headroom/max(homes, 1)
	if p.busyIntensity = 0; seats > 0 {
		p.busyIntensity = busyLoad / seats
	}
}
