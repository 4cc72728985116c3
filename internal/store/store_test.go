package store

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

func (s *shard) awaitProgress(workers ...*fakeWorker) {
	s.Helper()
	takeWaits(workers...)
	for _, w := range workers {
		acks := 0
		s.await("acknowledgements", func() bool {
			acks += len(takeWaits(w))
			return acks >= 50 || s.stalls.befell(w.id) && held(w) == 0
		})
	}
}

// bePunctual returns once the leader holds every worker to the usual timeout.
func (s *shard) bePunctual() {
	s.Helper()
	s.punctual.Store(true)
	s.await("punctual heartbeats", func() bool {
		return !slices.ContainsFunc(s.inspect().GetWorkers(), func(w *clusterpb.WorkerStatus) bool { return w.GetHeartbeat().GetNextMs() > 0 })
	})
}

// checkNoRoomMoved excepts the rooms of some workers, and those that moved while their worker was really silent.
func (s *shard) checkNoRoomMoved(except ...*fakeWorker) {
	s.Helper()
	if !s.punctual.Load() {
		s.Fatal("only punctual workers can show a needless verdict")
	}
	for _, room := range s.inspect().GetRooms() {
		from := room.GetClaim().GetPrevious().GetId()
		failed := s.stalls.explain(room.GetClaim()) || slices.ContainsFunc(except, func(w *fakeWorker) bool { return w.id == from })
		if room.GetClaim().GetCause() != logpb.Claim_CAUSE_CREATED && !failed {
			s.Fatalf("a room moved: %v", room)
		}
	}
}

func (s *shard) checkEra(era uint32, rooms int) {
	s.Helper()
	if now := s.inspect(); now.GetEra() != era || len(now.GetRooms()) != rooms {
		s.Fatalf("era %d went on as %v", era, now)
	}
}

func TestEachLeaderInTurnIsRestartedUnderLoad(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, 3, func(t *testing.T, s *virtualShard) {
		workers := s.populate(3, 12)
		stop := keepChanging(t.Context(), workers...)
		for range 3 {
			s.awaitProgress(workers...)
			before := s.inspect()
			leader := s.byName[before.GetLeader()]
			leader.stop()
			if after := s.inspect(); after.GetLeader() == before.GetLeader() || after.GetTerm() <= before.GetTerm() {
				t.Fatalf("%s, term %d, followed %s, term %d", after.GetLeader(), after.GetTerm(), before.GetLeader(), before.GetTerm())
			}
			// The node's own word comes first: the leader's may be a survey old, and about its last run.
			_, load := leader.restart(s.TB)
			load()
			s.awaitVoters(3)
		}
		stop()
		s.await("every change", func() bool { return pending(workers...) == 0 })
		s.checkAcknowledged(workers...)
		s.checkNoRoomMoved()
	})
}

func (s *shard) awaitVoters(want int) {
	s.Helper()
	s.await("the nodes to vote", func() bool {
		voters := 0
		for _, node := range s.inspect().GetNodes() {
			if node.GetVoting() {
				voters++
			}
		}
		return voters == want
	})
}

func TestLeaderAndWorkerFailTogether(t *testing.T) {
	for name, fault := range map[string]func(*cluster.Process, *fakeWorker) error{
		"killed": func(p *cluster.Process, w *fakeWorker) error { w.kill(); return p.Kill() },
		"silent": func(p *cluster.Process, w *fakeWorker) error { w.silent.Store(true); return p.Pause() },
	} {
		t.Run(name, func(t *testing.T) {
			s, c := startProcesses(t)
			workers := s.populate(3, 30)
			defer keepChanging(t.Context(), workers...)()
			s.awaitProgress(workers...)
			s.bePunctual()
			began := time.Now()
			if err := fault(c.Process(s.inspect().GetLeader()), workers[0]); err != nil {
				t.Fatal(err)
			}
			s.await("the takeover", func() bool { return held(workers[1:]...) == 30 })
			t.Log("the rooms had new owners after", time.Since(began))
			s.awaitProgress(workers[1:]...)
			s.checkAcknowledged(workers...)
		})
	}
}

func TestPausedLeaderWakesToNoHarm(t *testing.T) {
	s, c := startProcesses(t)
	workers := s.populate(3, 12)
	stop := keepChanging(t.Context(), workers...)
	s.bePunctual()
	leader := c.Process(s.inspect().GetLeader())
	if err := leader.Pause(); err != nil {
		t.Fatal(err)
	}
	s.await("another leader", func() bool { return s.inspect().GetLeader() != leader.Name })
	s.awaitProgress(workers...)
	if err := leader.Resume(); err != nil {
		t.Fatal(err)
	}
	s.awaitVoters(3)
	s.awaitProgress(workers...)
	stop()
	s.await("every change", func() bool { return pending(workers...) == 0 })
	s.checkAcknowledged(workers...)
	s.checkNoRoomMoved()
}

func TestOutageRefusesCallsAndAcknowledgesNothing(t *testing.T) {
	s, c := startProcesses(t)
	workers := s.populate(3, 12)
	s.bePunctual()
	leader := s.inspect().GetLeader()
	followers := func(do func(*cluster.Process) error) {
		for _, p := range c.Processes(cluster.Store) {
			if p.Name != leader {
				if err := do(p); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
	followers((*cluster.Process).Pause)
	s.await("the outage to show", func() bool { return !s.gateway.Available(0) })
	slices.SortFunc(workers, byRooms)
	workers[2].change(time.Now())
	workers[0].kill()
	if _, err := s.gateway.Call(t.Context(), 0, locate("room-0", false)); !errors.Is(err, shards.ErrUnavailable) {
		t.Errorf("a call during the outage returned %v", err)
	}
	time.Sleep(2 * time.Second) // Long enough for quiet links to be replaced.
	if pending(workers[2]) != 1 {
		t.Error("a change was acknowledged without a quorum")
	}
	followers((*cluster.Process).Resume)
	s.await("the recovery", func() bool { return pending(workers[2]) == 0 && held(workers[1:]...) == 12 })
	s.checkNoRoomMoved(workers[0])
}

func TestRestartAfterTrimmingReloadsEverything(t *testing.T) {
	s, nodes := startLocal(t, 3, 200*time.Millisecond)
	workers := s.populate(2, 8)
	// The first worker's rooms stay idle, and one of them has a snapshot.
	workers[0].change(time.Now())
	workers[0].snapshot(0, []byte("idle"))
	stop := keepChanging(t.Context(), workers[1])
	trimmed := testutil.ToFloat64(trims)
	for turn := 0; testutil.ToFloat64(trims) < trimmed+3; turn++ {
		s.awaitProgress(workers[1])
		workers[1].snapshot(turn, []byte("busy"))
	}
	stop()
	s.await("every change", func() bool { return pending(workers...) == 0 })
	before := map[string]*logpb.Log{}
	for _, room := range s.inspect().GetRooms() {
		before[room.GetRoom()] = s.read(room.GetRoom())
	}

	for _, n := range nodes {
		n.stop()
	}
	for _, n := range nodes {
		n.start(t)
	}
	if rooms := s.inspect().GetRooms(); len(rooms) != len(before) {
		t.Fatalf("%d rooms came back out of %d", len(rooms), len(before))
	}
	for name, want := range before {
		if got := s.read(name); !proto.Equal(got, want) {
			t.Errorf("%s came back as\n%v\nnot\n%v", name, got, want)
		}
	}
}

func TestStoppingWorkerIsDrained(t *testing.T) {
	s, _ := startLocal(t, 1, 0)
	workers := s.populate(2, 20)
	workers[0].stopping.Store(true)
	s.await("the drain", func() bool { return held(workers[0]) == 0 && held(workers[1]) == 20 })
	for _, room := range s.inspect().GetRooms() {
		if claim := room.GetClaim(); claim.GetPrevious() != nil && claim.GetCause() != logpb.Claim_CAUSE_DRAINED {
			t.Errorf("moved by %v", claim)
		}
	}
}

func TestLinksAreHeldToTheirRolesAndShard(t *testing.T) {
	s, _ := startLocal(t, 1, 0)
	s.populate(1, 1)
	s.bePunctual()
	open := func(role credentials.Role, hello *clusterpb.Hello) (*link.Conn, string) {
		conn, err := link.Dial(t.Context(), s.addresses[0], s.credentials[role].ClientTLS(credentials.Store))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(conn.Close)
		conn.Send(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Hello{Hello: hello}})
		var answer clusterpb.FromStore
		if err := conn.Receive(&answer); err != nil {
			t.Fatalf("the %s said %v: %v", role, hello, err)
		}
		return conn, answer.GetRefusal()
	}

	if _, refusal := open(credentials.Gateway, &clusterpb.Hello{Worker: &logpb.Worker{Id: 1}, Shards: 1}); !strings.Contains(refusal, "gateway credentials") {
		t.Errorf("a gateway that named a worker got %q", refusal)
	}
	stranger := &clusterpb.Hello{Version: version.Current, Gateway: "g2", Shards: 1, Store: uint64(s.gateway.StoreID(0)) + 1}
	if _, refusal := open(credentials.Gateway, stranger); !strings.Contains(refusal, "belongs to store "+s.gateway.StoreID(0).String()) {
		t.Errorf("another store's gateway got %q", refusal)
	}
	twoShards := s.config(credentials.Gateway, &clusterpb.Hello{Gateway: "g2"})
	twoShards.Shards = append(twoShards.Shards, freeAddresses(t, 1))
	wrong := shards.Dial(t.Context(), twoShards)
	s.await("a wrong shard count to be refused", func() bool { return wrong.Refusal() != nil })
	for role, forbidden := range map[credentials.Role]*clusterpb.ToStore{
		credentials.Gateway: {Kind: &clusterpb.ToStore_Append{Append: &clusterpb.Append{Room: "room-0"}}},
		credentials.Admin:   {Kind: &clusterpb.ToStore_ReachReport{ReachReport: &clusterpb.ReachReport{}}},
		credentials.Worker:  locate("other", true),
	} {
		hello := &clusterpb.Hello{Version: version.Current, Shards: 1}
		if role == credentials.Worker {
			hello.Worker = &logpb.Worker{Id: 1}
		}
		conn, _ := open(role, hello)
		conn.Send(forbidden)
		conn.SetReadDeadline(time.Now().Add(20 * time.Second))
		var err error
		for err == nil {
			err = conn.Receive(&clusterpb.FromStore{})
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a %s may send %v", role, forbidden)
		}
	}
	s.checkNoRoomMoved()
}
