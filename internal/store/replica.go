package store

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/store/ledger"
	"github.com/lanternwork/lantern/internal/store/member"
)

const (
	// choresEvery is how often the table is shown to the witness, the links and the metrics.
	choresEvery = 100 * time.Millisecond
	// trimStep is how many revisions one compaction drops: a third of a second's
	// worth at peak, since etcd holds up commits while it deletes.
	trimStep = 128
)

// replica keeps a table up to date for one run of the member. One goroutine
// owns it, and both follows and leads.
type replica struct {
	*node
	member *member.Member
	server *etcdserver.EtcdServer
	ledger *ledger.Ledger
	table  *roomlog.Table
	// milestones are the batches that the ledger may later be trimmed to, oldest first.
	milestones []milestone
	nextChores time.Time
}

type milestone struct{ revision, time int64 }

func newReplica(n *node, m *member.Member) *replica {
	return &replica{node: n, member: m, server: m.Server(), ledger: ledger.Open(m.Server()), table: roomlog.NewTable()}
}

// run returns nil when ctx ends, and an error if the stored log cannot be used.
func (r *replica) run(ctx context.Context) error {
	began := time.Now()
	if _, err := r.catchUp(ctx); err != nil {
		return err
	}
	slog.Info("loaded the room logs", "rooms", r.table.Len(), "bytes", r.table.Size(), "took", time.Since(began))
	r.ready.Store(true)

	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	background.Go(func() { r.testify(ctx) })

	ticker := time.NewTicker(placement.RestEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		elected := r.server.LeaderChangedNotify()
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

func (r *replica) leading() bool { return r.server.Leader() == r.server.MemberID() }

// catchUp applies the batches that this node has, and reports whether there were any.
func (r *replica) catchUp(ctx context.Context) (applied bool, err error) {
	for {
		batch, err := r.ledger.Next(ctx)
		switch {
		case ctx.Err() != nil:
			return applied, nil
		case errors.Is(err, ledger.ErrTrimmed):
			slog.Warn("this node fell behind the oldest batch kept, and loads the room logs again")
			r.table, r.milestones = roomlog.NewTable(), nil
		case err != nil || batch == nil:
			return applied, err
		default:
			if err := r.apply(batch); err != nil {
				return applied, err
			}
			applied = true
		}
	}
}

// apply takes the batch that the ledger has just read or appended.
func (r *replica) apply(batch []byte) error {
	if err := r.table.Apply(batch); err != nil {
		return err
	}
	reached := milestone{r.ledger.Revision(), r.table.Header().Time}
	r.clock.raise(time.Now(), reached.time)
	if n := len(r.milestones); n == 0 || reached.revision-r.milestones[n-1].revision >= trimStep {
		r.milestones = append(r.milestones, reached)
	}
	return nil
}

func (r *replica) chores(now time.Time) {
	if now.Before(r.nextChores) {
		return
	}
	r.nextChores = now.Add(choresEvery)
	r.witness.expect(r.table.Owners())
	r.links.pin(r.table)
	for trimmed := r.server.KV().FirstRev(); len(r.milestones) > 0 && r.milestones[0].revision <= trimmed; {
		r.milestones = r.milestones[1:]
	}
	roomsHeld.Set(float64(r.table.Len()))
	roomBytes.Set(float64(r.table.Size()))
}
