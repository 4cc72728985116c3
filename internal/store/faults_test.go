package store

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/store/batchlog"
	"github.com/lanternwork/lantern/proto/logpb"
)

// restart starts a node again, and returns its replica before that loads the
// rooms. It goes on when the returned function is called.
func (n *localNode) restart(t *testing.T) (r *replica, load func()) {
	n.stop()
	started := make(chan *replica, 1)
	held, load := context.WithCancel(t.Context())
	n.cfg.beforeLoad = func(r *replica) {
		select {
		case started <- r:
		default:
		}
		<-held.Done()
	}
	n.start(t)
	return <-started, load
}

func (s *shard) elect(r *replica) {
	s.Helper()
	s.await("the election", func() bool {
		ctx, cancel := context.WithTimeout(s.Context(), time.Second)
		defer cancel()
		return r.server.MoveLeader(ctx, r.server.Lead(), uint64(r.server.MemberID())) == nil
	})
}

// endsLate has ended, but too late for etcd to notice.
type endsLate struct{ context.Context }

func (endsLate) Err() error { return context.Canceled }

// A leader that is deposed while it catches up goes on as a follower, and may lead again.
func TestBatchReadAsATermEndsIsKept(t *testing.T) {
	s, nodes := startLocal(t, 1, 0)
	s.inspect()
	r, _ := nodes["s1"].restart(t)
	table, writer := roomlog.NewTable(), batchlog.Open(r.server)
	for more := true; more; {
		batch, err := writer.Next(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		more = batch != nil
	}
	if _, err := r.catchUp(t.Context()); err != nil {
		t.Fatal(err)
	}
	pendingBatch := roomlog.NewPendingBatch(table)
	pendingBatch.Claim("r", &logpb.Worker{Id: 1}, logpb.Claim_CAUSE_CREATED)
	if err := writer.Append(t.Context(), pendingBatch.Batch()); err != nil {
		t.Fatal(err)
	}
	for _, ctx := range []context.Context{endsLate{t.Context()}, t.Context()} {
		if _, err := r.catchUp(ctx); err != nil {
			t.Fatal(err)
		}
	}
	if r.table.Room("r") == nil {
		t.Error("the table lacks a committed batch")
	}
}

func TestNodeElectedWhileLoadingHandsOver(t *testing.T) {
	s, nodes := startLocal(t, 3, 0)
	workers := s.populate(3, 12)
	defer keepChanging(t.Context(), workers...)()
	r, _ := nodes["s1"].restart(t)
	s.elect(r)
	s.await("another leader", func() bool { return !r.leading() })
	s.awaitProgress(workers...)
	s.checkAcknowledged(workers...)
	s.checkNoRoomMoved()
}

// etcd holds this lock while it syncs its database.
func TestLeaderWithAStuckDiskHandsOver(t *testing.T) {
	s, nodes := startLocal(t, 3, 0)
	workers := s.populate(3, 12)
	stop := keepChanging(t.Context(), workers...)
	r, load := nodes["s1"].restart(t)
	load()
	s.elect(r)
	s.await("its term", func() bool { return s.inspect().GetLeader() == "s1" })

	disk := r.server.Backend().BatchTx()
	disk.LockOutsideApply()
	free := sync.OnceFunc(disk.Unlock)
	defer free()
	began := time.Now()
	s.await("another leader", func() bool { return s.inspect().GetLeader() != "s1" })
	t.Log("another node served after", time.Since(began))
	s.awaitProgress(workers...)

	free()
	s.elect(r)
	s.await("its next term", func() bool { return s.inspect().GetLeader() == "s1" })
	stop()
	s.await("every change", func() bool { return pending(workers...) == 0 })
	s.checkAcknowledged(workers...)
	s.checkNoRoomMoved()
}

func TestAllDisksOldStartsANewEra(t *testing.T) {
	s, c := startProcesses(t)
	workers := s.populate(2, 4)
	each := func(do func(*cluster.Process) error) {
		var all sync.WaitGroup
		for _, p := range c.Processes(cluster.Store) {
			all.Go(func() {
				if err := do(p); err != nil {
					t.Error(err)
				}
			})
		}
		all.Wait()
	}
	restart := func(withDisk func(*cluster.Process) error) {
		each((*cluster.Process).Kill)
		each(func(p *cluster.Process) error { <-p.Exited(); return withDisk(p) })
		each(func(p *cluster.Process) error { return p.Restart(t.Context()) })
	}
	era := s.inspect().GetEra()
	keep := func(*cluster.Process) error { return nil }
	each((*cluster.Process).SaveDisk)
	restart(keep)
	if now := s.inspect(); now.GetEra() != era || len(now.GetRooms()) != 4 {
		t.Fatalf("a restart on good disks left %v", now)
	}
	stop := keepChanging(t.Context(), workers...)
	for range 5 {
		s.awaitProgress(workers...)
	}
	stop()
	old := s.call(locate("room-0", false)).GetClaim().GetEpoch()

	restart((*cluster.Process).RollBackDisk)
	if now := s.inspect(); now.GetEra() <= era || len(now.GetRooms()) != 4 {
		t.Fatalf("era %d went on as %v", era, now)
	}
	era = s.inspect().GetEra()
	s.await("every room to be run under the new era", func() bool {
		return held(workers...) == 4 && sumRooms(workers, func(r *fakeRoom) int { return int(uint64(era) - r.epoch()>>32) }) == 0
	})
	if now := s.call(locate("room-0", false)).GetClaim().GetEpoch(); now <= old {
		t.Fatalf("epoch %d followed %d", now, old)
	}

	s.await("the metric", func() bool { return metric(t, c.Process("s1"), "lantern_store_era") == float64(era) })
	restart(keep)
	if now := s.inspect(); now.GetEra() != era || len(now.GetRooms()) != 4 {
		t.Fatalf("a restart in the new era left %v", now)
	}
}

// etcd replaces the database of a node that is too far behind, under the batch log's feet.
func TestFollowerThatIsSentTheDatabaseCanLead(t *testing.T) {
	s, c := startProcesses(t)
	workers := s.populate(3, 12)
	stop := keepChanging(t.Context(), workers...)
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	laggard := c.Process("s1")
	must(laggard.Pause())
	s.await("another leader", func() bool { return s.inspect().GetLeader() != laggard.Name })
	leader := c.Process(s.inspect().GetLeader())
	for i := 0; metric(t, leader, "etcd_server_proposals_applied_total") < 3000; i++ {
		s.call(locate(fmt.Sprint("room-", i%12), false))
	}
	must(laggard.Resume())
	s.await("the database", func() bool { return metric(t, laggard, "etcd_snap_db_fsync_duration_seconds_count") > 0 })
	// Leaders leave in turn until it is chosen.
	for name := leader.Name; name != laggard.Name; name = s.inspect().GetLeader() {
		s.awaitProgress(workers...)
		p := c.Process(name)
		must(p.Pause())
		s.await("another leader", func() bool { return s.inspect().GetLeader() != name })
		must(p.Resume())
	}
	stop()
	s.await("every change", func() bool { return pending(workers...) == 0 })
	s.checkAcknowledged(workers...)
}
