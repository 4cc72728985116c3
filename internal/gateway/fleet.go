package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// unwantedFor is how long a link is kept that nobody uses, to a worker that the gateway does not witness.
	unwantedFor = 2 * time.Second
	// Nobody waits for a witness's dial, so those are paced. A fleet that starts at once then leaves its workers time for their heartbeats.
	witnessDialRate, witnessDialBurst = 160, 8
	// A gateway reports few of the lost links that it was not asked about, or a lost zone would cost a message for each worker and gateway.
	unaskedRate, unaskedBurst = 40, 12
	// rollCallSize is a sample in which a third of the fleet passes for most of it about once in 1,000 times.
	rollCallSize = 64
)

// fleet knows every listed worker. It keeps links to those that it has people on, and those that it witnesses.
type fleet struct {
	g *gateway
	// numbers names sessions and subscriptions across all links, so that a number alone is enough.
	numbers               atomic.Uint64
	witnessDials, unasked *rate.Limiter
	// late has a value if some worker has left a question unanswered for lateAfter.
	late chan struct{}

	mu       sync.Mutex
	listings map[uint64]listing
	duties   [shardlist.MaxShards]health.Duty
	// standsIn has the shards of other cells whose duties count.
	standsIn shardlist.Positions
	// undialled means that some witnessed worker may have no link.
	undialled bool
	links     map[uint64]*fleetLink
}

type listing struct {
	who *logpb.Worker
	by  shardlist.Positions
}

type fleetLink struct {
	*worker
	stop   context.CancelFunc
	wanted time.Time
}

func newFleet(g *gateway) *fleet {
	return &fleet{
		g: g, late: make(chan struct{}, 1), listings: map[uint64]listing{}, links: map[uint64]*fleetLink{},
		witnessDials: rate.NewLimiter(witnessDialRate, witnessDialBurst), unasked: rate.NewLimiter(unaskedRate, unaskedBurst),
	}
}

func (f *fleet) update(shard int, listed []*logpb.Worker, unlisted []uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, id := range unlisted {
		if l := f.listings[id]; l.by.Without(shard) == 0 {
			delete(f.listings, id)
		} else {
			f.listings[id] = listing{l.who, l.by.Without(shard)}
		}
	}
	for _, who := range listed {
		f.listings[who.GetId()], f.undialled = listing{who, f.listings[who.GetId()].by.With(shard)}, true
	}
	f.dialWitnessed()
}

// assign takes a shard's word on which of its workers the gateway witnesses.
func (f *fleet) assign(shard int, standing *clusterpb.Standing) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.duties[shard], f.undialled, f.standsIn = health.DutyOf(standing.GetDuty()), true, f.standsIn.Without(shard)
	if standing.GetStandsIn() {
		f.standsIn = f.standsIn.With(shard)
	}
	f.dialWitnessed()
}

// witnesses reports whether a shard's leader counts on this gateway's word about a worker.
func (f *fleet) witnesses(id uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.witnessesLocked(id)
}

func (f *fleet) witnessesLocked(id uint64) bool {
	for shard := range (f.listings[id].by & (f.g.store.Own() | f.standsIn)).All() {
		if f.duties[shard].Covers(id) {
			return true
		}
	}
	return false
}

func (f *fleet) dialWitnessed() {
	if !f.undialled {
		return
	}
	for id, l := range f.listings {
		if f.links[id] == nil && f.witnessesLocked(id) {
			if !f.witnessDials.Allow() {
				return
			}
			f.dial(l.who, silence{})
		}
	}
	f.undialled = false
}

// worker returns the link to a worker, and dials it if there is none.
func (f *fleet) worker(who *logpb.Worker) *worker {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.links[who.GetId()] == nil {
		f.dial(who, silence{})
	}
	l := f.links[who.GetId()]
	l.wanted = time.Now()
	return l.worker
}

func (f *fleet) dial(who *logpb.Worker, from silence) {
	ctx, stop := context.WithCancel(f.g.ctx)
	w := newWorker(f.g, who)
	w.silence = from
	f.links[who.GetId()] = &fleetLink{w, stop, time.Now()}
	go w.keep(ctx)
}

// named returns the name and address that go with a worker's id, or nil.
func (f *fleet) named(id uint64) *logpb.Worker {
	f.mu.Lock()
	defer f.mu.Unlock()
	if l := f.links[id]; l != nil {
		return l.who
	}
	return f.listings[id].who
}

// listed reports whether a shard counts on a worker.
func (f *fleet) listed(id uint64, shard int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.listings[id].by.Has(shard)
}

// size counts the workers that any shard lists.
func (f *fleet) size() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.listings)
}

func (f *fleet) repeatReports() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, l := range f.links {
		l.repeatReport()
	}
}

// sweptLink is a link as a sweep found it.
type sweptLink struct {
	*worker
	witnessed bool
	listedBy  shardlist.Positions
}

// sweep makes the links that are due, drops those that are no longer wanted, and appends the rest to workers.
// A roll call adds links to workers at random, a census to all at a witness's pace, and each such dial counts as a question.
func (f *fleet) sweep(workers []sweptLink, now time.Time, rollCall, census bool) []sweptLink {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.dialWitnessed()
	if rollCall {
		for id, l := range f.listings {
			if f.links[id] != nil {
				continue
			}
			if len(f.links) < rollCallSize || census && f.witnessDials.Allow() {
				f.dial(l.who, silence{waiting: true})
			}
		}
	}
	for id, l := range f.links {
		witnessed := f.witnessesLocked(id)
		switch listed := f.listings[id].who != nil; {
		case witnessed || listed && (rollCall || !l.idle()):
			l.wanted = now
		case now.Sub(l.wanted) > unwantedFor && l.idle():
			l.stop()
			delete(f.links, id)
			continue
		}
		workers = append(workers, sweptLink{l.worker, witnessed, f.listings[id].by})
	}
	return workers
}
