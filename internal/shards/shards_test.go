package shards

import (
	"context"
	"crypto/tls"
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/link/memnet"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// script is a Set whose two nodes the test plays by hand.
type script struct {
	*testing.T
	*Set
	// links yields each node's links, after their Hello and before its answer.
	links     [2]chan *link.Conn
	network   *memnet.Network
	events    chan string
	serverTLS *tls.Config
	// hangUp ends the Set.
	hangUp context.CancelFunc
}

// play runs a test in virtual time.
func play(t *testing.T, test func(*testing.T, *script)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // The last timers run out.
		test(t, newScript(t))
	})
}

func newScript(t *testing.T) *script {
	dir := filepath.Join(t.TempDir(), "credentials")
	initErr := credentials.Init(dir)
	store, storeErr := credentials.Load(filepath.Join(dir, "store"))
	gateway, gatewayErr := credentials.Load(filepath.Join(dir, "gateway"))
	if err := errors.Join(initErr, storeErr, gatewayErr); err != nil {
		t.Fatal(err)
	}
	s := &script{T: t, events: make(chan string, 10), serverTLS: store.ServerTLS()}
	network := new(memnet.Network)
	s.network = network
	var addresses []string
	for i := range s.links {
		listener := network.Listen()
		addresses, s.links[i] = append(addresses, listener.Addr().String()), make(chan *link.Conn, 10)
		go link.Serve(t.Context(), listener, s.serverTLS, func(conn *link.Conn) {
			if conn.Receive(&clusterpb.ToStore{}) == nil {
				s.links[i] <- conn
				<-conn.Done()
			}
		})
	}
	ctx, hangUp := context.WithCancel(t.Context())
	s.hangUp = hangUp
	s.Set = Dial(link.WithDialer(ctx, network), Config{
		Shards: [][]string{addresses}, TLS: gateway.ClientTLS(credentials.Store),
		Hello:     &clusterpb.Hello{Worker: &logpb.Worker{Id: 1}},
		OnLeader:  func(int) { s.events <- "leader" },
		OnMessage: func(_ int, m *clusterpb.FromStore) { s.events <- m.GetRevoke().GetRoom() },
	})
	return s
}

func (s *script) accept(node int) *link.Conn {
	conn := <-s.links[node]
	conn.Send(&clusterpb.FromStore{})
	return conn
}

func leaderHeartbeat(conn *link.Conn, term uint64) {
	conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_LeaderHeartbeat{LeaderHeartbeat: &clusterpb.LeaderHeartbeat{Term: term}}})
}

func say(conn *link.Conn, word string) {
	conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Revoke{Revoke: &clusterpb.Revoke{Room: word}}})
}

func (s *script) expect(events ...string) {
	s.Helper()
	for _, want := range events {
		if got := <-s.events; got != want {
			s.Fatalf("got %q, want %q", got, want)
		}
	}
}

func (s *script) receive(conn *link.Conn) *clusterpb.ToStore {
	s.Helper()
	for {
		m := &clusterpb.ToStore{}
		if err := conn.Receive(m); err != nil {
			s.Fatal(err)
		}
		if !m.GetAsk() {
			return m
		}
	}
}

// discard reads a link to its end, and answers nothing.
func discard(conn *link.Conn) {
	for conn.Receive(&clusterpb.ToStore{}) == nil {
		continue
	}
}

func TestCallFollowsTheLeaderAndStragglersAreIgnored(t *testing.T) {
	play(t, func(t *testing.T, s *script) {
		old, next := s.accept(0), s.accept(1)
		result := make(chan error)
		go func() {
			_, err := s.Call(t.Context(), 0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Inspect{}})
			result <- err
		}()
		leaderHeartbeat(old, 1)
		leaderHeartbeat(old, 1)
		say(old, "one")
		s.expect("leader", "one")
		first := s.receive(old).GetCall()

		leaderHeartbeat(next, 2)
		s.expect("leader")
		if again := s.receive(next).GetCall(); again != first {
			t.Fatalf("call %d was repeated as %d", first, again)
		}
		leaderHeartbeat(old, 1)
		say(old, "stale")
		old.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Reply{Reply: &clusterpb.Reply{Call: first}}})
		if err := <-result; err != nil {
			t.Fatal(err)
		}
		say(next, "two")
		s.expect("two")
	})
}

func TestANewLeaderIsToldOfTheLastHeartbeatAndTheClock(t *testing.T) {
	play(t, func(t *testing.T, s *script) {
		conn := s.accept(0)
		conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_LeaderHeartbeat{LeaderHeartbeat: &clusterpb.LeaderHeartbeat{Term: 1, Progress: 7, TimeUs: 1e9}}})
		conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Synced{Synced: &clusterpb.Synced{}}})
		for _, term := range []uint64{5, 6} { // The first of these answers no Sync.
			conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_LeaderHeartbeat{LeaderHeartbeat: &clusterpb.LeaderHeartbeat{Term: term, Progress: 9, TimeUs: 1e9}}})
			if m := s.receive(conn); m.GetLastLeaderHeartbeat().GetTerm() != 1 || m.GetLastLeaderHeartbeat().GetProgress() != 7 || m.GetTimeUs() == 0 {
				t.Errorf("the leader of term %d was told %v", term, m)
			}
		}
	})
}

func TestANewLeaderIsToldOfAnAssignSinceTheLastHeartbeat(t *testing.T) {
	play(t, func(t *testing.T, s *script) {
		conn := s.accept(0)
		conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_LeaderHeartbeat{LeaderHeartbeat: &clusterpb.LeaderHeartbeat{Term: 1, Progress: 7, Lineage: 3}}})
		conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Synced{Synced: &clusterpb.Synced{}}})
		conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Assign{Assign: &clusterpb.Assign{Progress: 8}}})
		leaderHeartbeat(conn, 9)
		if heard := s.receive(conn).GetLastLeaderHeartbeat(); heard.GetProgress() != 8 || heard.GetLineage() != 3 {
			t.Errorf("the next leader was told {%v}", heard)
		}
	})
}

func TestCallFailsWhenLeaderHeartbeatsStop(t *testing.T) {
	play(t, func(t *testing.T, s *script) {
		if s.Available(0) {
			t.Error("available before any heartbeat")
		}
		leaderHeartbeat(s.accept(0), 1)
		s.expect("leader")
		if _, err := s.Call(t.Context(), 0, &clusterpb.ToStore{}); !errors.Is(err, ErrUnavailable) || s.Available(0) {
			t.Errorf("got %v", err)
		}
	})
}

func TestQuietLinkIsClosedOnlyOnceReplaced(t *testing.T) {
	play(t, func(t *testing.T, s *script) {
		quiet := s.accept(0)
		go discard(quiet)
		replacement := <-s.links[0]
		select {
		case <-quiet.Done():
			t.Fatal("closed before its replacement was answered")
		case <-time.After(50 * time.Millisecond):
		}
		replacement.Send(&clusterpb.FromStore{})
		<-quiet.Done()
	})
}

func TestAWorkerWritesAsTheLeaderAsksAndSparesFollowers(t *testing.T) {
	play(t, func(t *testing.T, s *script) {
		conns := []*link.Conn{s.accept(0), s.accept(1)}
		var heartbeats, writes [2]atomic.Int32
		for i, conn := range conns {
			go func() {
				var last, due time.Time
				for m := new(clusterpb.ToStore); conn.Receive(m) == nil; last = time.Now() {
					if m.GetAsk() {
						conn.Send(&clusterpb.FromStore{})
					}
					if beat := m.GetHeartbeat(); beat != nil {
						heartbeats[i].Add(1)
						if !due.IsZero() && time.Now().After(due) {
							t.Errorf("a heartbeat came %v later than the one before it said", time.Since(due))
						}
						due = time.Now().Add(time.Duration(max(beat.GetNextMs(), 225)) * time.Millisecond)
					}
					if time.Now().After(last) {
						writes[i].Add(1)
					}
				}
			}()
		}
		// For 3 s the worker appends every millisecond, and the leader asks for a gap, or says nothing.
		expect := func(gapUs, observers uint32, wantWrites, wantAtFollower int32) {
			t.Helper()
			for tick := range 3000 {
				if tick%200 == 0 && gapUs > 0 {
					conns[0].Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_LeaderHeartbeat{LeaderHeartbeat: &clusterpb.LeaderHeartbeat{Term: 1, WriteGapUs: gapUs}}})
				}
				time.Sleep(time.Millisecond)
				if tick%200 == 0 {
					s.Broadcast(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Heartbeat{Heartbeat: &clusterpb.Heartbeat{Observers: observers}}})
				}
				s.Send(0, &clusterpb.ToStore{})
			}
			time.Sleep(20 * time.Millisecond)
			synctest.Wait()
			wrote, atLeader, atFollower := writes[0].Swap(0), heartbeats[0].Swap(0), heartbeats[1].Swap(0)
			if wrote < wantWrites || wrote > wantWrites+2 || atLeader != 15 || atFollower != wantAtFollower {
				t.Errorf("with a gap of %d µs: %d writes, %d heartbeats at the leader and %d at the follower", gapUs, wrote, atLeader, atFollower)
			}
		}
		expect(1000, 0, 600, 15)
		expect(20_000, 3, 150, 3)
		conns[1].Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Ping{Ping: &clusterpb.Ping{}}})
		expect(20_000, 3, 150, 3)
		expect(0, 3, 150, 14)
	})
}
