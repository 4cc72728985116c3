package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
)

// unlistedFor is how long a link is kept to a worker that no shard lists and nobody uses.
const unlistedFor = 2 * time.Second

// fleet keeps a link to every worker, so that a handoff needs no dial.
type fleet struct {
	g *gateway
	// numbers names sessions and subscriptions across all links, so that a number alone is enough.
	numbers atomic.Uint64

	mu      sync.Mutex
	members map[uint64]*fleetWorker
}

type fleetWorker struct {
	*worker
	stop     context.CancelFunc
	listedBy map[int]bool
	wanted   time.Time
}

func newFleet(g *gateway) *fleet { return &fleet{g: g, members: map[uint64]*fleetWorker{}} }

func (f *fleet) update(shard int, listed []*logpb.Worker, unlisted []uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, id := range unlisted {
		if m := f.members[id]; m != nil {
			delete(m.listedBy, shard)
		}
	}
	for _, who := range listed {
		f.want(who).listedBy[shard] = true
	}
}

// worker returns the link to a worker. One that only a ticket names is dialled now.
func (f *fleet) worker(who *logpb.Worker) *worker {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.want(who).worker
}

func (f *fleet) want(who *logpb.Worker) *fleetWorker {
	m := f.members[who.GetId()]
	if m == nil {
		ctx, stop := context.WithCancel(f.g.ctx)
		m = &fleetWorker{worker: dialWorker(ctx, f.g, who), stop: stop, listedBy: map[int]bool{}}
		f.members[who.GetId()] = m
	}
	m.wanted = time.Now()
	return m
}

// named returns the name and address that go with a worker's id, or nil.
func (f *fleet) named(id uint64) *logpb.Worker {
	f.mu.Lock()
	defer f.mu.Unlock()
	if m := f.members[id]; m != nil {
		return m.who
	}
	return nil
}

// listed reports whether a shard counts on a worker.
func (f *fleet) listed(id uint64, shard int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	m := f.members[id]
	return m != nil && m.listedBy[shard]
}

func (f *fleet) empty() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.members) == 0
}

func (f *fleet) repeatReports() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, m := range f.members {
		m.repeatReport()
	}
}

// sweep drops the workers that are gone, and appends the rest to workers.
func (f *fleet) sweep(workers []*worker, now time.Time) []*worker {
	f.mu.Lock()
	defer f.mu.Unlock()
	for id, m := range f.members {
		if len(m.listedBy) == 0 && now.Sub(m.wanted) > unlistedFor && m.idle() {
			m.stop()
			delete(f.members, id)
			continue
		}
		workers = append(workers, m.worker)
	}
	return workers
}
