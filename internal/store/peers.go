package store

import (
	"errors"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/store/lead"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// deadAfter is how many keepalives in a row may go unanswered. They are counted
// and not timed, so that a node that was paused hangs up on nobody.
const deadAfter = 120

// peer is a link from a worker, gateway or tool.
type peer struct {
	lead.Peer
	conn *link.Conn
	role credentials.Role
	// serial orders the links by age.
	serial     uint64
	unanswered atomic.Int32
}

// serves reports whether the peer is a worker or a gateway, and not a tool or another node.
func (p *peer) serves() bool { return p.role == credentials.Worker || p.role == credentials.Gateway }

// peers is the set of links that a node speaks to all at once.
type peers struct {
	// rooms is the layout of the shard's rooms, or nil if it has none.
	rooms atomic.Pointer[layout]

	mu     sync.Mutex
	all    map[*peer]struct{}
	serial uint64
	// refused have been told why, and are closed with the next keepalive. Closing
	// at once would drop the reason.
	refused []*peer
}

func (ps *peers) add(p *peer) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.serial++
	p.serial, ps.all[p] = ps.serial, struct{}{}
}

func (ps *peers) remove(p *peer) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	delete(ps.all, p)
}

// keepAlive tells every link how the node stands. It ends those that are dead, or
// that the shard's first room has put in the wrong.
func (ps *peers) keepAlive(state *clusterpb.NodeState) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.refused {
		p.conn.Close()
	}
	ps.refused = nil
	m, rooms := &clusterpb.FromStore{Node: state}, ps.rooms.Load()
	for p := range ps.all {
		if p.unanswered.Add(1) > deadAfter {
			p.conn.Close()
		}
		ps.sendOrRefuse(p, m, checkRooms(rooms, p.Hello))
	}
}

// heartbeat sends the leader's heartbeat, which also tells a peer that its layout is accepted.
func (ps *peers) heartbeat(beat *clusterpb.LeaderHeartbeat) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	m, rooms := &clusterpb.FromStore{Kind: &clusterpb.FromStore_LeaderHeartbeat{LeaderHeartbeat: beat}}, ps.rooms.Load()
	check := func(p *peer) error { return checkRooms(rooms, p.Hello) }
	if rooms == nil {
		first := eldest(maps.Keys(ps.all))
		check = func(p *peer) error { return checkEldest(first, p) }
	}
	for p := range ps.all {
		if p.role != credentials.Store {
			ps.sendOrRefuse(p, m, check(p))
		}
	}
}

func (ps *peers) sendOrRefuse(p *peer, m *clusterpb.FromStore, objection error) {
	if objection == nil {
		p.Send(m)
		return
	}
	refuse(p.conn, objection)
	delete(ps.all, p)
	ps.refused = append(ps.refused, p)
}

func refuse(conn *link.Conn, why error) {
	_, wrongLayout := errors.AsType[*layoutError](why)
	conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Refusal{Refusal: why.Error()}, WrongLayout: wrongLayout})
	linksRefused.Inc()
}
