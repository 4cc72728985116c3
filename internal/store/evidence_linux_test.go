package store

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/internal/store/member"
	"github.com/lanternwork/lantern/internal/storeid"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// These tests run whole nodes as they ship, with marks and a roll call.

// withMarks gives a test three nodes that keep marks, and a worker.
func withMarks(t *testing.T, test func(*testing.T, *virtualShard, *fakeWorker)) {
	t.Helper()
	t.Parallel()
	planInVirtualTime(t, 3, func(t *testing.T, s *virtualShard) {
		s.reboot()
		s.found(s.byName)
		s.awaitAll()
		test(t, s, s.populate(1, 0)[0])
	})
}

// reboot gives the stopped nodes machines whose memory is empty.
func (s *virtualShard) reboot() {
	for _, n := range s.all() {
		dir := must(os.MkdirTemp("/dev/shm", "lantern-test"))
		s.Cleanup(func() { _ = os.RemoveAll(dir) })
		n.cfg.Member.RunDir = dir
	}
}

// machines is the disks and the marks of stopped nodes.
type machines map[*localNode]member.Config

// setAside crashes the nodes, and returns their machines. It leaves them on others, with copies of their disks.
func (s *virtualShard) setAside() machines {
	crash(s.all()...)
	first := machines{}
	for _, n := range s.all() {
		first[n] = n.cfg.Member
	}
	s.restore(first)
	return first
}

// restore gives the stopped nodes copies of some disks, and no marks.
func (s *virtualShard) restore(from machines) {
	for n, cfg := range from {
		n.cfg.Member.Data = s.TempDir()
		check(os.CopyFS(n.cfg.Member.Data, os.DirFS(cfg.Data)))
	}
	s.reboot()
}

// makeRoom waits until the worker has had a change to a new room acknowledged.
func (s *virtualShard) makeRoom(w *fakeWorker, name string) {
	s.Helper()
	s.await("the room", func() bool { s.call(locate(name, true)); return held(w) == 1 })
	w.change(time.Now())
	s.await("its change", func() bool { return pending(w) == 0 })
}

// awaitRecall fails if the worker is told to give a room up before it is asked for it.
func (s *virtualShard) awaitRecall(w *fakeWorker, name string) {
	s.Helper()
	s.await("the recall", func() bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		recalled := slices.Contains(w.recalled, name)
		if !recalled && w.rooms[name] == nil {
			s.Fatalf("the store has revoked %s, and has not asked for it", name)
		}
		return recalled
	})
}

func (s *virtualShard) startAll() {
	for _, n := range s.all() {
		n.start(s.TB)
	}
}

func TestAWorkerStopsNodesThatHaveAllReturnedToStaleMarks(t *testing.T) {
	withMarks(t, func(_ *testing.T, s *virtualShard, w *fakeWorker) {
		first := s.setAside()
		s.start(s.all()...)
		s.makeRoom(w, "between")
		crash(s.all()...)
		for n, cfg := range first {
			n.cfg.Member = cfg
		}
		// The nodes have a leader before anybody can tell them.
		for n := range first {
			n.cfg.Listen = freeAddresses(s.TB, 1)[0]
		}
		s.start(s.all()...)
		for i, address := range s.addresses {
			s.forward(address, s.byName[fmt.Sprint("s", i+1)].cfg.Listen)
		}
		s.awaitRecall(w, "between")
	})
}

func TestASecondRestoreFromALongerLogRecallsTheRoomsMadeInBetween(t *testing.T) {
	withMarks(t, func(_ *testing.T, s *virtualShard, w *fakeWorker) {
		time.Sleep(time.Second)
		early := s.setAside()
		s.start(s.all()...)
		for range 300 {
			s.call(locate("none", false))
		}
		later := s.setAside()
		time.Sleep(3 * time.Second) // A generation follows the clock by the second.
		s.restore(early)
		s.start(s.all()...)
		s.makeRoom(w, "between")
		crash(s.all()...)
		s.restore(later)
		s.startAll()
		s.awaitRecall(w, "between")
	})
}

// A comparison may rest on an operator's word, which would be spent if the first server to greet the leader undid it.
func TestAServersLaterLineageIsHeardBeforeAComparison(t *testing.T) {
	withMarks(t, func(t *testing.T, s *virtualShard, _ *fakeWorker) {
		store, future := s.gateway.StoreID(0), s.gateway.Lineage(0)+uint64(1000*time.Hour)
		s.setAside()
		cfg := s.config(credentials.Gateway, &clusterpb.Hello{Gateway: "sleeper", ServedLineage: future})
		cfg.IDs = []storeid.ID{store}
		shards.Dial(s.Context(), cfg)
		s.byName["s1"].start(s.TB)
		time.Sleep(time.Second)
		s.start(s.byName["s2"], s.byName["s3"])
		s.inspect()
		if lineage := s.gateway.Lineage(0); lineage <= future {
			t.Errorf("lineage %d has begun, and a server had been in %d", lineage, future)
		}
	})
}

func TestAShardThatIsFoundedInTheWrongPlaceCallsTheRollOnceThatIsCorrected(t *testing.T) {
	withMarks(t, func(t *testing.T, s *virtualShard, w *fakeWorker) {
		s.makeRoom(w, "meeting")
		store := s.gateway.StoreID(0)
		crash(s.all()...)
		for _, n := range s.all() {
			n.cfg.Member.Data = s.TempDir()
		}
		s.startAll()
		ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
		defer cancel()
		wrong := member.Founding{Place: shardlist.Place{Shard: 0, Shards: 2}}
		if _, _, err := member.Init(ctx, s.credentials[credentials.Store], s.byName["s1"].cfg.Member.Peers, store, wrong); err != nil {
			t.Fatal(err)
		}
		time.Sleep(5 * time.Second) // The operator reads the runbook.
		if _, _, err := shards.SetList(ctx, s.config(credentials.Admin, &clusterpb.Hello{})); err != nil {
			t.Fatal(err)
		}
		s.awaitRecall(w, "meeting")
	})
}

// forward passes the connections that come to one address on to another, until the test ends.
func (s *virtualShard) forward(from, to string) {
	listener := must(link.Listen(s.Context(), from))
	s.Cleanup(func() { _ = listener.Close() })
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			out, err := link.DialerOrTCP(s.Context()).DialContext(s.Context(), "tcp", to)
			if err != nil {
				_ = in.Close()
				continue
			}
			go func() { _, _ = io.Copy(out, in); _ = out.Close() }()
			go func() { _, _ = io.Copy(in, out); _ = in.Close() }()
		}
	}()
}
