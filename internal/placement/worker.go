package placement

import (
	"math"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/spell"
	"github.com/lanternwork/lantern/proto/logpb"
)

type worker struct {
	*health.Worker
	listed bool
	// served means that the reserve counted it at the last step.
	served bool
	// drained is an operator's word on this process, and cordoned on its name.
	drained, cordoned bool
	loan
	deadline
	pile
	// prepared means that its rooms have been preloaded for its present silence.
	prepared bool
	// lostAmongMany means that its last failure was part of a mass silence.
	lostAmongMany bool
	// countedCrashes is what its death was held to prove.
	countedCrashes []countedCrash
	// nextRecall is when to look again for a worker that could take its untold rooms.
	nextRecall time.Time

	rooms map[string]*room
	// These are sums over the rooms that it owns. Leaving counts those that are bound for another worker.
	participants, largeOwned, quarantined, leaving int
	// These are sums over the rooms that it will own once the planned moves are over. The demand includes restDemand.
	demand
	large    int
	capacity need
	// standsBy sums the rooms that it stands by for, and arriving those that were moved here in this step.
	standsBy, arriving need
	// bound sums the rooms that planned moves are about to bring.
	bound need
	// elsewhere and largeElsewhere count the worker's participants and large rooms in other shards.
	elsewhere, largeElsewhere int
	// rest is the load that no room of this shard accounts for.
	rest        measurement
	restDemand  demand
	reportDue   time.Time
	wasMeasured bool

	// pace bounds planned moves, both from and to the worker, and hostPace those to its host.
	pace, hostPace pace
	// standbyPace bounds the changes of its rooms' standbys, which are next checked at nextReview.
	standbyPace pace
	nextReview  time.Time
	// flawed has the rooms whose standbys the last review found wanting, and shares what each standby would get if the worker failed.
	flawed []*room
	shares map[*worker]need
	// flawsAsStandby is what ownFlaws was at the last step.
	flawsAsStandby int
	// named is how an earlier leader named it as a standby, or nil.
	named *logpb.Worker
	// heavy holds while the worker should shed rooms, and full while it is at fullLoad and sheds none.
	heavy, full spell.Spell
	// refuses is whether it was last told to refuse joins.
	refuses bool
	// roomsBefore is how many rooms it reported at the last step.
	roomsBefore uint32
	// shedAt is when it last gave up a room for balance, and openedAt when it last got a new one that was not announced.
	shedAt, openedAt time.Time
	trial
	// waiting says why its drain cannot go on, and stuck for how long. A Plan has told of stallTold.
	waiting, stallTold string
	stuck              spell.Spell
}

func (w *worker) serving() bool { return w.Alive() && !w.draining() }

// shortOfMemory makes a worker a poor choice, but a better one than any that is avoided. It keeps its rooms, which would take the shortage along.
func (w *worker) shortOfMemory() bool { return w.Heartbeat.GetShortOfMemory() }

// draining reports whether the worker is to have none of this shard's rooms.
func (w *worker) draining() bool { return w.returning || w.leavesService() }

// leavesService includes a drain that only other shards remember.
func (w *worker) leavesService() bool {
	return w.drainsHere() || slices.ContainsFunc(w.Heartbeat.GetDrainedIn(), func(shard uint32) bool { return shard != w.Hello.GetShard() })
}

func (w *worker) drainsHere() bool { return w.drained || w.cordoned || w.Heartbeat.GetStopping() }

// shards is how many shards usually place rooms on the worker, each unaware of the others' plans.
func (w *worker) shards() int {
	switch {
	case w.Cell() == shardlist.EveryCell:
		return w.Shards()
	case w.borrowed():
		return 2
	}
	return 1
}

// home reports whether this shard has the first call on a worker. Each worker has one home shard.
func (w *worker) home() bool {
	if w.Cell() == shardlist.EveryCell {
		return w.ID%uint64(w.Shards()) == uint64(w.Hello.GetShard())
	}
	return !w.borrowed()
}

func (w *worker) largeRooms() int { return w.large + w.largeElsewhere }

// load is the share of the worker that reports have shown to be in use.
func (w *worker) load() float64 { return w.measured.cost / max(w.capacity.cost, 1) }

// fill is the share of the worker that would soon be in use, with something extra.
func (w *worker) fill(extra need) float64 { return w.soon.plus(extra).of(w.capacity) }

// overloadedBy reports whether a room would bring a worker that has other people to maxLoad.
func (w *worker) overloadedBy(r *room) bool {
	return w.now.seats > 0 && w.now.cost+r.now.cost >= maxLoad*w.capacity.cost
}

// taken is how many of the worker's seats are spoken for.
func (w *worker) taken() float64 { return min(w.now.seats, w.capacity.seats) }

// fits reports whether the worker has seats for a room. An empty one takes any.
func (w *worker) fits(seats int) bool {
	return w.taken() == 0 || w.taken()+float64(seats) <= w.capacity.seats
}

// crowding is a worker's penalty for lacking a room's seats. Those that are only announced are a preference.
func (w *worker) crowding(r *room) float64 {
	switch {
	case w.fits(r.seats()):
		return 0
	// Joins heed only the load, so a room can outgrow the seats of every worker.
	case w.fits(r.present()), float64(r.present()) >= w.capacity.seats && w.now.cost+r.now.cost < fullLoad*w.capacity.cost:
		return penaltyTight
	}
	return math.Inf(1)
}
