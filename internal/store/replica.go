package store

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/store/batchlog"
	"github.com/lanternwork/lantern/internal/store/member"
)

const (
	// choresEvery is how often the table is shown to the observer, the links and the metrics.
	choresEvery = 100 * time.Millisecond
	// trimStep is how much of the log one trim drops.
	trimStep = 500 * time.Millisecond
)

// replica keeps a table up to date for one run of the member. One goroutine
// owns it, and both follows and leads.
type replica struct {
	*node
	member   *member.Member
	batchlog *batchlog.Log
	table    *roomlog.Table
	// milestones are the batches that the batch log may later be trimmed to, oldest first.
	milestones []milestone
	nextChores time.Time
	// commits counts the batches applied since the rooms were loaded, for the watchdog.
	commits atomic.Uint64
}

type milestone struct{ revision, time int64 }

func newReplica(n *node, m *member.Member) *replica {
	return &replica{node: n, member: m, batchlog: batchlog.Open(m.Raft()), table: roomlog.NewTable()}
}

// run returns nil when ctx ends, and an error if this build cannot use the stored log.
func (r *replica) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	defer r.batchlog.Close()
	background.Go(func() { r.watch(ctx) })
	background.Go(func() { r.avoidStarving(ctx) })
	err := r.serve(ctx, &background)
	if !errors.Is(err, batchlog.ErrDamaged) {
		r.leaveHeadStart()
		return err
	}
	// The table lacks the bad batch, and can go no further.
	r.setLoading(true)
	r.member.ReportDamage(err)
	<-ctx.Done()
	return nil
}

// load reads all the batches that this node keeps into a new table.
func (r *replica) load(ctx context.Context) error {
	r.setLoading(true)
	r.table, r.milestones = roomlog.NewTable(), nil
	if r.cfg.beforeLoad != nil {
		r.cfg.beforeLoad(r)
	}
	began := time.Now()
	rooms := r.takeHeadStart()
	var err error
	if rooms.table == nil {
		rooms, err = loadTable(ctx, func() ([]byte, int64, error) {
			batch, err := r.batchlog.Next()
			return batch, r.batchlog.Revision(), err
		})
	}
	if errors.Is(err, batchlog.ErrTrimmed) {
		return r.load(ctx)
	} else if err != nil {
		return err
	}
	r.table = rooms.table
	for _, batch := range rooms.batches {
		r.reach(batch)
	}
	if _, err := r.catchUp(ctx); err != nil {
		return err
	}
	slog.Info("loaded the room logs", "rooms", r.table.Len(), "bytes", r.table.Size(), "took", time.Since(began))
	r.tellPlace()
	r.setLoading(false)
	return nil
}

// takeHeadStart returns the node's, and moves the batch log past it. It returns no table unless that is part of the present log.
func (r *replica) takeHeadStart() loaded {
	h := r.headStart
	r.headStart = nil
	if h == nil {
		return loaded{}
	}
	if h.trimmed > r.batchlog.Trimmed() || !r.batchlog.Has(h.through) {
		h.abandon()
		return loaded{}
	}
	rooms := <-h.result
	if len(rooms.batches) == 0 {
		return loaded{}
	}
	r.batchlog.SkipThrough(rooms.batches[len(rooms.batches)-1].revision)
	return rooms
}

// leaveHeadStart keeps the table for the node's next run.
func (r *replica) leaveHeadStart() {
	if r.ready.Load() {
		r.milestones = append(r.milestones, milestone{r.batchlog.Revision(), r.table.Header().Time})
		r.headStart = keptFromLastRun(loaded{r.table, r.milestones}, r.batchlog.Position())
	}
}

func (r *replica) serve(ctx context.Context, background *sync.WaitGroup) error {
	background.Go(func() { r.reportSuspicions(ctx) })
	if err := r.load(ctx); err != nil {
		return err
	}

	ticker := time.NewTicker(health.RestEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		elected := r.member.LeaderChanged()
		applied, err := r.catchUp(ctx)
		if err != nil {
			return err
		}
		r.clock.live = r.clock.live || applied
		r.chores(time.Now())
		if r.leading() {
			if err := r.lead(ctx); err != nil {
				return err
			}
		}
		select {
		case <-ticker.C:
		case <-elected:
		case <-ctx.Done():
		}
	}
	return nil
}

// setLoading keeps rollouts and the lead away from a node whose table is incomplete.
func (r *replica) setLoading(loading bool) {
	r.ready.Store(!loading)
	r.member.SetLoading(loading)
}

func (r *replica) tellPlace() {
	if header := r.table.Header(); header.Time != 0 {
		r.member.SetPlace(header.Place())
	} else {
		r.member.SetPlace(r.member.FoundedFor().Place)
	}
}

// watch runs the watchdog. A node that leads while it loads the rooms hands over as soon as another has them.
func (r *replica) watch(ctx context.Context) {
	var dog watchdog
	for {
		elected := false
		select {
		case <-time.After(watchEvery):
		case <-r.member.LeaderChanged():
			elected = true
		case <-ctx.Done():
			return
		}
		if !r.ready.Load() {
			r.member.HandOver(ctx)
		}
		if elected {
			continue
		}
		seen := progress{
			batches: r.commits.Load(), leading: r.leading(), loading: !r.ready.Load(),
			awaitsQuorum: r.member.Raft().AwaitsQuorum(), needed: r.member.Needed(),
		}
		if dog.tick(seen) && len(r.cfg.Member.Peers) > 1 {
			slog.Warn("this node leads but is not committing, so it hands over")
			r.member.HandOver(ctx)
		}
	}
}

func (r *replica) leading() bool { return r.member.Leading() }

// catchUp applies the batches that this node has, and reports whether there were any.
func (r *replica) catchUp(ctx context.Context) (applied bool, err error) {
	for ctx.Err() == nil {
		batch, err := r.batchlog.Next()
		switch {
		case errors.Is(err, batchlog.ErrTrimmed):
			slog.Warn("this node fell behind the oldest batch kept, and loads the room logs again")
			return true, r.load(ctx)
		case batch == nil:
			return applied, err
		}
		r.clock.setBack() //mutant:follower-set-back
		if err := r.apply(batch); err != nil {
			return applied, err
		}
		applied = true
	}
	return applied, nil
}

// apply takes the batch that the batch log has just read or appended.
func (r *replica) apply(batch []byte) error {
	if err := r.table.Apply(batch); err != nil {
		return err
	}
	if r.ready.Load() {
		r.commits.Add(1)
	}
	r.reach(milestone{r.batchlog.Revision(), r.table.Header().Time})
	return nil
}

func (r *replica) reach(reached milestone) {
	r.clock.raise(time.Now(), reached.time)
	if n := len(r.milestones); n == 0 || reached.time-r.milestones[n-1].time >= trimStep.Microseconds() {
		r.milestones = append(r.milestones, reached)
	}
}

func (r *replica) chores(now time.Time) {
	if now.Before(r.nextChores) {
		return
	}
	r.nextChores = now.Add(choresEvery)
	r.observer.expect(r.table.Owners())
	r.links.pin(r.table)
	r.tellPlace()
	for trimmed := r.batchlog.Trimmed(); len(r.milestones) > 0 && r.milestones[0].revision <= trimmed; {
		r.milestones = r.milestones[1:]
	}
	if era := r.table.Header().Era; era != 0 {
		eraNow.WithLabelValues().Set(float64(era))
	}
	roomsHeld.Set(float64(r.table.Len()))
	savedRooms.Set(float64(r.table.SavedCount()))
	roomBytes.Set(float64(r.table.Size()))
}
