package shards

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/storeid"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const ownStore, otherStore storeid.ID = 1, 2

// machine is an address at which a store node may run.
type machine struct {
	address string
	// runs is nil while the machine is down.
	runs atomic.Pointer[storeNode]
	// heartbeats counts a worker's that have reached it.
	heartbeats atomic.Int32
}

// storeNode is what a machine says. It leads if it has a term.
type storeNode struct {
	store   storeid.ID
	term    uint64
	lists   []*machine
	refuses bool
}

func (s *script) machines(count int) (machines []*machine) {
	for range count {
		listener := s.network.Listen()
		m := &machine{address: listener.Addr().String()}
		go link.Serve(s.Context(), listener, s.serverTLS, m.serve)
		machines = append(machines, m)
	}
	return machines
}

func (m *machine) serve(conn *link.Conn) {
	n := m.runs.Load()
	if conn.Receive(&clusterpb.ToStore{}) != nil || n == nil {
		return
	}
	go func() {
		for heard := new(clusterpb.ToStore); conn.Receive(heard) == nil; {
			if heard.GetHeartbeat() != nil {
				m.heartbeats.Add(1)
			}
		}
	}()
	for ; n != nil; n = m.runs.Load() {
		state := &clusterpb.NodeState{Name: m.address, Store: uint64(n.store), HasQuorum: n.store != 0}
		for _, other := range n.lists {
			state.Others = append(state.Others, &clusterpb.NodeAddress{Name: other.address, Address: other.address})
		}
		if n.refuses {
			conn.Send(&clusterpb.FromStore{Node: state, RefusesProcess: true, Kind: &clusterpb.FromStore_Refusal{Refusal: "wrong list"}})
		} else {
			conn.Send(&clusterpb.FromStore{Node: state})
			if n.term != 0 {
				list := &logpb.ShardList{Version: 1, Shards: []*logpb.ShardList_Shard{{Store: uint64(n.store)}}}
				conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_ShardList{ShardList: list}})
				beat := &clusterpb.LeaderHeartbeat{Store: uint64(n.store), Term: n.term, ListVersion: 1}
				conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_LeaderHeartbeat{LeaderHeartbeat: beat}})
			}
		}
		select {
		case <-conn.Done():
			return
		case <-time.After(200 * time.Millisecond):
		}
	}
}

// follower is a worker's Set, which notes whether it has ever followed a leader in another term than the right one.
type follower struct {
	*Set
	led, misled atomic.Bool
}

const ownTerm, otherTerm = 5, 9

func (s *script) follow(id storeid.ID, machines ...*machine) *follower {
	s.hangUp() // The script's own Set plays no part.
	f, cfg := new(follower), s.cfg
	cfg.Shards, cfg.IDs, cfg.OnMessage = [][]string{nil}, []storeid.ID{id}, nil
	for _, m := range machines {
		cfg.Shards[0] = append(cfg.Shards[0], m.address)
	}
	dialled := make(chan struct{})
	cfg.OnLeader = func(int) {
		<-dialled
		if f.shard(0).term == ownTerm {
			f.led.Store(true)
		} else {
			f.misled.Store(true)
		}
	}
	f.Set = Dial(link.WithDialer(s.Context(), s.network), cfg)
	close(dialled)
	return f
}

// expect lets time pass while the worker sends its heartbeats.
func (f *follower) expect(t *testing.T, prompt bool) {
	t.Helper()
	for range 30 {
		f.Broadcast(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Heartbeat{Heartbeat: &clusterpb.Heartbeat{}}})
		time.Sleep(200 * time.Millisecond)
	}
	if f.misled.Load() {
		t.Fatal("it has followed another store")
	}
	if f.Prompt(0) != prompt || prompt && !f.led.Load() {
		t.Fatalf("the shard is %v, and the refusal %v", f.Health(0), f.Refusal())
	}
}

func withAndWithoutAnID(t *testing.T, test func(*testing.T, *script, storeid.ID)) {
	for name, id := range map[string]storeid.ID{"with an id": ownStore, "without one": 0} {
		t.Run(name, func(t *testing.T) { play(t, func(t *testing.T, s *script) { test(t, s, id) }) })
	}
}

func TestAnotherStoreAtAStaleAddressIsNotFollowed(t *testing.T) {
	withAndWithoutAnID(t, func(t *testing.T, s *script, id storeid.ID) {
		m := s.machines(3)
		m[0].runs.Store(&storeNode{store: ownStore, term: ownTerm})
		m[1].runs.Store(&storeNode{store: ownStore})
		f := s.follow(id, m...)
		f.expect(t, true)
		m[2].runs.Store(&storeNode{store: otherStore, term: otherTerm})
		f.expect(t, true)

		t.Log("its own store goes down, and then the other takes all its addresses")
		m[0].runs.Store(nil)
		m[1].runs.Store(nil)
		f.expect(t, false)
		m[0].runs.Store(&storeNode{store: otherStore})
		m[1].runs.Store(&storeNode{store: otherStore})
		f.expect(t, false)
		if f.Refusal() != nil || m[2].heartbeats.Load() > 0 {
			t.Errorf("the refusal is %v, and the other store has had %d heartbeats", f.Refusal(), m[2].heartbeats.Load())
		}
		m[0].runs.Store(&storeNode{store: ownStore, term: ownTerm})
		f.expect(t, true)
	})
}

func TestAProcessThatStartsInAnOutageWaitsForItsOwnStore(t *testing.T) {
	withAndWithoutAnID(t, func(t *testing.T, s *script, id storeid.ID) {
		m := s.machines(3)
		m[2].runs.Store(&storeNode{store: otherStore, term: otherTerm})
		f := s.follow(id, m...)
		f.expect(t, false)
		if f.Refusal() != nil || m[2].heartbeats.Load() > 0 {
			t.Errorf("the refusal is %v, and the other store has had %d heartbeats", f.Refusal(), m[2].heartbeats.Load())
		}
		m[0].runs.Store(&storeNode{store: ownStore, term: ownTerm})
		m[1].runs.Store(&storeNode{store: ownStore})
		f.expect(t, true)
	})
}

func TestAnEmptyNodeThatJoinsAnotherStoreIsNotFollowed(t *testing.T) {
	withAndWithoutAnID(t, func(t *testing.T, s *script, id storeid.ID) {
		m := s.machines(3)
		m[2].runs.Store(&storeNode{})
		f := s.follow(id, m...)
		f.expect(t, false)
		m[2].runs.Store(&storeNode{store: otherStore, term: otherTerm})
		f.expect(t, false)
	})
}

func TestAnotherStoresRefusalIsNotBelieved(t *testing.T) {
	withAndWithoutAnID(t, func(t *testing.T, s *script, id storeid.ID) {
		m := s.machines(3)
		m[2].runs.Store(&storeNode{store: otherStore, refuses: true})
		f := s.follow(id, m...)
		f.expect(t, false)
		if f.Refusal() != nil {
			t.Fatal(f.Refusal())
		}
	})
}

func TestWithoutAnIDOneNodeWillDoIfItListsMostOfTheAddresses(t *testing.T) {
	play(t, func(t *testing.T, s *script) {
		m := s.machines(3)
		m[0].runs.Store(&storeNode{store: ownStore, term: ownTerm, lists: m[1:]})
		f := s.follow(0, m...)
		f.expect(t, true)
		if f.StoreID(0) != ownStore {
			t.Errorf("it takes the store for %s", f.StoreID(0))
		}
	})
}

func TestSettingsThatNameNoRunningStoreAreRefusedWithTheReason(t *testing.T) {
	for want, id := range map[string]storeid.ID{"this process belongs to store 0000000000000007": 7, "--store ID@ADDRESSES": 0} {
		play(t, func(t *testing.T, s *script) {
			m := s.machines(2)
			m[0].runs.Store(&storeNode{store: ownStore, term: otherTerm})
			m[1].runs.Store(&storeNode{store: otherStore, term: otherTerm})
			f := s.follow(id, m...)
			f.expect(t, false)
			if !errors.Is(f.Refusal(), ErrRefused) || !strings.Contains(f.Refusal().Error(), want) {
				t.Errorf("the refusal is %v", f.Refusal())
			}
			for _, machine := range m {
				machine.runs.Store(&storeNode{store: 7, term: ownTerm})
			}
			m[1].runs.Store(&storeNode{store: 7})
			f.expect(t, true)
		})
	}
}
