package store

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/store/batchlog"
	"github.com/lanternwork/lantern/internal/store/replication"
	"github.com/lanternwork/lantern/proto/logpb"
)

// restart starts a node again, and returns its replica before that loads the
// rooms. It goes on when the returned function is called.
func (n *localNode) restart(t testing.TB) (r *replica, load func()) {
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
	select {
	case r = <-started:
	case <-n.ended:
		t.Fatal("the node did not start again")
	}
	return r, load
}

func raftID(r *replica) uint64 {
	members := r.member.Raft().Status().Members
	return members[slices.IndexFunc(members, func(m replication.Member) bool { return m.Name == r.cfg.Member.Name })].ID
}

func (s *shard) elect(r *replica) {
	s.Helper()
	own := raftID(r)
	s.await("the election", func() bool {
		ctx, cancel := context.WithTimeout(s.Context(), time.Second)
		defer cancel()
		return r.member.Raft().Transfer(ctx, own) == nil
	})
}

// A leader that is deposed while it catches up goes on as a follower, and may lead again.
func TestBatchReadAsATermEndsIsKept(t *testing.T) {
	s, nodes := startLocal(t, 1, 0)
	s.inspect()
	r, _ := nodes["s1"].restart(t)
	table, writer := roomlog.NewTable(), batchlog.Open(r.member.Raft())
	check(r.member.Raft().AwaitTip(t.Context()))
	for more := true; more; {
		more = must(writer.Next()) != nil
	}
	must(r.catchUp(t.Context()))
	pendingBatch := roomlog.NewPendingBatch(table)
	pendingBatch.Claim("r", &logpb.Worker{Id: 1}, logpb.Claim_CAUSE_CREATED)
	check(writer.Append(t.Context(), pendingBatch.Batch()))
	ended, end := context.WithCancel(t.Context())
	end()
	for _, ctx := range []context.Context{ended, t.Context()} {
		must(r.catchUp(ctx))
	}
	if r.table.Room("r") == nil {
		t.Error("the table lacks a committed batch")
	}
}

func TestNodeElectedWhileLoadingHandsOver(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, 3, func(t *testing.T, s *virtualShard) {
		workers := s.populate(3, 12)
		defer keepChanging(t.Context(), workers...)()
		r, _ := s.byName["s1"].restart(s.TB)
		s.elect(r)
		s.await("another leader", func() bool { return !r.leading() })
		s.awaitProgress(workers...)
		s.checkAcknowledged(workers...)
		s.checkNoRoomMoved()
	})
}

func TestRoomsWhoseOwnersAreAheadOfOldDisksAreClaimedAgain(t *testing.T) {
	s, c := startProcesses(t)
	workers := s.populate(2, 4)
	started := keepChanging(t.Context(), workers...)
	s.await("the meetings", func() bool { return len(s.inspect().GetRooms()) == 4 })
	started()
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
		each((*cluster.Process).CutPower)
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
	if now := s.inspect(); now.GetEra() != era || len(now.GetRooms()) != 4 {
		t.Fatalf("era %d went on as %v", era, now)
	}
	s.await("every room to be run in a new generation", func() bool {
		return held(workers...) == 4 && sumRooms(workers, func(r *fakeRoom) int { return int(min(r.epoch()>>32-old>>32, 1)) }) == 4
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

// A node that is too far behind for Raft copies the log, under the batch log's feet.
func TestFollowerThatHasCopiedTheLogCanLead(t *testing.T) {
	s, c := startProcesses(t)
	workers := s.populate(3, 12)
	stop := keepChanging(t.Context(), workers...)
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	laggard := c.Process("s1")
	copied := metric(t, laggard, "lantern_store_copied_bytes_total")
	must(laggard.Pause())
	s.await("another leader", func() bool { return s.inspect().GetLeader() != laggard.Name })
	leader := c.Process(s.inspect().GetLeader())
	for i := 0; metric(t, leader, "lantern_store_log_index") < 3000; i++ {
		s.call(locate(fmt.Sprint("room-", i%12), false))
	}
	must(laggard.Resume())
	s.await("the copy", func() bool { return metric(t, laggard, "lantern_store_copied_bytes_total") > copied })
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

func TestANodeThatLoadsTheRoomsAgainIsUnready(t *testing.T) {
	s, nodes := startLocal(t, 3, 100*time.Millisecond)
	s.awaitVoters(3)
	r, _ := nodes["s1"].restart(t)
	behind := r.batchlog.Revision()
	s.await("a trim past its place", func() bool { return r.member.Raft().Status().File.Terms().First() > uint64(behind)+1 })
	r.setLoading(false)
	var ready []bool
	r.cfg.beforeLoad = func(r *replica) { ready = append(ready, r.ready.Load()) }
	must(r.catchUp(t.Context()))
	ready = append(ready, r.ready.Load())
	if !slices.Equal(ready, []bool{false, true}) {
		t.Errorf("during and after the load, ready was %v", ready)
	}
}
