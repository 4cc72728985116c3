package shards

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

func TestANodeIsLearntOnlyIfTheFlagsLackIt(t *testing.T) {
	play(t, func(t *testing.T, s *script) {
		listener, links := s.network.Listen(), make(chan *link.Conn, 10)
		go link.Serve(t.Context(), listener, s.serverTLS, func(conn *link.Conn) {
			links <- conn
			for conn.Receive(&clusterpb.ToStore{}) == nil {
				conn.Send(&clusterpb.FromStore{})
			}
		})
		tell := func(conn *link.Conn, name string, others ...*clusterpb.NodeAddress) {
			conn.Send(&clusterpb.FromStore{Node: &clusterpb.NodeState{Name: name, HasQuorum: true, Others: others}})
			time.Sleep(time.Millisecond)
			synctest.Wait()
		}
		first, b := s.accept(0), &clusterpb.NodeAddress{Name: "b", Address: listener.Addr().String()}
		tell(first, "a", b)
		if len(links) > 0 {
			t.Fatal("the flags' second node may be b, under another address")
		}

		tell(first, "a", b, &clusterpb.NodeAddress{Name: "c"})
		learnt := <-links
		leaderHeartbeat(learnt, 1)
		s.expect("leader")

		// Two links to one leader would take turns with every heartbeat.
		tell(s.accept(1), "b")
		<-learnt.Done()
	})
}

func TestANodeIsFollowedToANewAddress(t *testing.T) {
	for name, heardBefore := range map[string]bool{"while this process ran": true, "before it started": false} {
		t.Run(name, func(t *testing.T) {
			play(t, func(t *testing.T, s *script) {
				listener, links := s.network.Listen(), make(chan *link.Conn, 10)
				go link.Serve(t.Context(), listener, s.serverTLS, func(conn *link.Conn) {
					links <- conn
					for conn.Receive(&clusterpb.ToStore{}) == nil {
						conn.Send(&clusterpb.FromStore{Node: &clusterpb.NodeState{Name: "b"}})
					}
				})
				if heardBefore {
					old := <-s.links[1]
					old.Send(&clusterpb.FromStore{Node: &clusterpb.NodeState{Name: "b"}})
					time.Sleep(time.Millisecond)
					old.Close()
				}
				// The old address takes connections and says nothing. The news comes once, before any dial has failed.
				moved := &clusterpb.NodeAddress{Name: "b", Address: listener.Addr().String()}
				(<-s.links[0]).Send(&clusterpb.FromStore{Node: &clusterpb.NodeState{Name: "a", Others: []*clusterpb.NodeAddress{moved}}})
				select {
				case conn := <-links:
					synctest.Wait() // The hello is answered.
					leaderHeartbeat(conn, 1)
					s.expect("leader")
				case <-time.After(3 * time.Second):
					t.Fatal("the new address is never dialled")
				}
			})
		})
	}
}

// move plays the flags' second node, b, going down while the first goes from one list of the others to another.
type move struct {
	*script
	first *link.Conn
	// old is b's address in the flags, and fresh another that answers.
	old, fresh string
	// freshSays is the answer at fresh.
	freshSays atomic.Pointer[clusterpb.NodeState]
}

func newMove(t *testing.T, s *script) *move {
	listener := s.network.Listen()
	m := &move{script: s, first: s.accept(0), old: s.shard(0).roster.given[1].address, fresh: listener.Addr().String()}
	go link.Serve(t.Context(), listener, s.serverTLS, func(conn *link.Conn) {
		for conn.Receive(&clusterpb.ToStore{}) == nil {
			conn.Send(&clusterpb.FromStore{Node: m.freshSays.Load()})
		}
	})
	go s.turnAway(1)
	return m
}

// turnAway fails every dial to a node.
func (s *script) turnAway(node int) {
	for {
		select {
		case conn := <-s.links[node]:
			conn.Close()
		case <-s.Context().Done():
			return
		}
	}
}

// tell has the first node repeat for two seconds that a name is at an address.
func (m *move) tell(hasQuorum bool, name, address string) {
	m.list(hasQuorum, &clusterpb.NodeAddress{Name: name, Address: address})
}

func (m *move) list(hasQuorum bool, others ...*clusterpb.NodeAddress) {
	keepAlive(m.first, &clusterpb.NodeState{Name: "a", HasQuorum: hasQuorum, Others: others}, 2*time.Second)
}

func (m *move) dials(address string) bool {
	return slices.ContainsFunc(m.shard(0).roster.nodes(), func(n *node) bool { return n.address == address })
}

func TestALearntAddressIsKeptWhileNobodyKnowsBetter(t *testing.T) {
	const down, outage = "192.0.2.1:7000", 10 * time.Second
	for name, wait := range map[string]func(*move){
		"every node is down": func(m *move) {
			m.first.Close()
			go m.turnAway(0)
			time.Sleep(outage)
		},
		"the other has a quorum, and has not heard it": func(m *move) {
			for began := time.Now(); time.Since(began) < outage; {
				m.tell(true, "b", "")
			}
		},
		"one without a quorum lacks it": func(m *move) { m.tell(false, "c", "") },
		"the other has restarted": func(m *move) {
			for began := time.Now(); time.Since(began) < outage; {
				m.tell(false, "b", "")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(t *testing.T, s *script) {
				m := newMove(t, s)
				m.tell(true, "b", m.old)
				m.tell(true, "b", down)
				wait(m)
				if !m.dials(down) {
					t.Error("the only address that b has is forgotten")
				}
			})
		})
	}
}

// When a partition heals, a node's old link can speak before a dial has got through. No list has its own address.
func TestANodeIsNotDroppedOnItsOwnWord(t *testing.T) {
	for name, learnt := range map[string]bool{"given": false, "learnt": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(t *testing.T, s *script) {
				m, r := newMove(t, s), &s.shard(0).roster
				address := m.old
				if learnt {
					address = "192.0.2.1:7000"
				}
				m.tell(true, "b", address)
				m.first.Close()
				go m.turnAway(0)
				time.Sleep(10 * time.Second)
				b := r.nodes()[slices.IndexFunc(r.nodes(), func(n *node) bool { return n.address == address })]
				b.hear(&clusterpb.NodeState{Name: "b", HasQuorum: true, Others: []*clusterpb.NodeAddress{{Name: "a", Address: r.given[0].address}}})
				if !m.dials(address) {
					t.Error("the only node within reach is dropped")
				}
			})
		})
	}
}

// shrink takes b and c out of the store. The first has stopped, and c goes on with its old list until stop is called.
func shrink(t *testing.T, s *script) (m *move, removed string, stop func()) {
	m = newMove(t, s)
	listener := s.network.Listen()
	a := &clusterpb.NodeAddress{Name: "a", Address: s.shard(0).roster.given[0].address}
	b, c := &clusterpb.NodeAddress{Name: "b", Address: m.old}, &clusterpb.NodeAddress{Name: "c", Address: listener.Addr().String()}
	var stopped atomic.Bool
	go link.Serve(t.Context(), listener, s.serverTLS, func(conn *link.Conn) {
		for conn.Receive(&clusterpb.ToStore{}) == nil && !stopped.Load() {
			conn.Send(&clusterpb.FromStore{Node: &clusterpb.NodeState{Name: "c", Others: []*clusterpb.NodeAddress{a, b}}})
		}
		conn.Close()
	})
	m.list(true, b, c)
	if !m.dials(c.Address) {
		t.Fatal("c is not learnt")
	}
	m.tell(true, "d", m.fresh)
	return m, c.Address, func() { stopped.Store(true) }
}

// stay has the store keep its list for a time.
func (m *move) stay(span time.Duration) {
	for began := time.Now(); time.Since(began) < span; {
		m.tell(true, "d", m.fresh)
	}
}

// The store may be recovered or founded again from a machine that it had removed.
func TestARemovedNodeIsBelievedOnceItHasAQuorum(t *testing.T) {
	play(t, func(t *testing.T, s *script) {
		const next = "192.0.2.1:7000"
		m := newMove(t, s)
		a := &clusterpb.NodeAddress{Name: "a", Address: s.shard(0).roster.given[0].address}
		m.freshSays.Store(&clusterpb.NodeState{Name: "c", Others: []*clusterpb.NodeAddress{a}})
		m.tell(true, "c", m.fresh)
		m.tell(true, "b", m.old)
		m.first.Close()
		go m.turnAway(0)
		m.freshSays.Store(&clusterpb.NodeState{Name: "c", HasQuorum: true, Others: []*clusterpb.NodeAddress{{Name: "d", Address: next}}})
		time.Sleep(2 * time.Second)
		if !m.dials(next) {
			t.Error("the store's new node is not dialled")
		}
	})
}

func TestALearntAddressThatTheStoreHasLeftIsDialledNoMore(t *testing.T) {
	play(t, func(t *testing.T, s *script) {
		m, learnt, stop := shrink(t, s)
		stop()
		m.stay(10 * time.Second)
		if m.dials(learnt) {
			t.Error("an address that the store has left is dialled 10 s after its node stopped")
		}
	})
}

func TestANewNodeIsLearntUnderTheNameThatARenamedOneHad(t *testing.T) {
	play(t, func(t *testing.T, s *script) {
		m := newMove(t, s)
		m.freshSays.Store(&clusterpb.NodeState{Name: "b"})
		m.tell(true, "b", m.old)
		m.tell(true, "b", m.fresh)
		m.freshSays.Store(&clusterpb.NodeState{Name: "c"})
		m.tell(true, "c", m.fresh)
		const added = "192.0.2.1:7000"
		m.list(true, &clusterpb.NodeAddress{Name: "c", Address: m.fresh}, &clusterpb.NodeAddress{Name: "b", Address: added})
		if !m.dials(added) || !m.dials(m.fresh) {
			t.Errorf("the new b is dialled: %t, and the renamed one: %t", m.dials(added), m.dials(m.fresh))
		}
	})
}

// It has the store's id and its old name, and waits for good.
func TestAReplacedMachineThatStillRunsHidesNoSuccessor(t *testing.T) {
	play(t, func(t *testing.T, s *script) {
		m := s.machines(1)[0]
		go keepAlive(s.accept(1), &clusterpb.NodeState{Name: m.address}, time.Minute)
		time.Sleep(time.Second)
		others := []*clusterpb.NodeAddress{{Name: m.address, Address: m.address}}
		keepAlive(s.accept(0), &clusterpb.NodeState{Name: "a", HasQuorum: true, Others: others}, time.Second)
		if roster := s.shard(0).roster.nodes(); len(roster) != 3 {
			t.Errorf("it dials %d nodes", len(roster))
		}
	})
}
