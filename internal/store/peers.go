package store

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/store/lead"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// deadAfter is for how many of keepaliveEvery a link may bring nothing. They are
	// counted and not timed, so that a node that was paused hangs up on nobody.
	deadAfter = 120
	// silentAfter is for how many it may bring nothing before it no longer holds up the end of an upgrade.
	// A worker that is silent for so long has lost its rooms, and it is refused if it comes back.
	silentAfter = 20
	// A link is sent the leader's heartbeat once its last is sendAfter old, or replyAfter in reply to a worker's own.
	sendAfter, replyAfter = 250 * time.Millisecond, 150 * time.Millisecond
	// replyWithin lets the reply to a worker that is writing share a packet with its Acks.
	replyWithin = 25 * time.Millisecond
)

// peer is a link from a worker, gateway or tool.
type peer struct {
	lead.Peer
	conn       *link.Conn
	role       credentials.Role
	unanswered atomic.Int32
	// upgrading is its last word on whether the cluster has an unfinished upgrade.
	upgrading atomic.Bool
	// These two are its last word on the pending shards, as in clusterpb.ToStore.
	readyForList       atomic.Uint64
	othersAwaitWorkers atomic.Bool
	// The set's lock guards beat, which is the last heartbeat sent.
	beat *clusterpb.LeaderHeartbeat
}

// isSibling reports whether the link is from another node of this shard.
func (p *peer) isSibling() bool { return p.Hello.GetNode() != "" }

// peers is the set of links that a node speaks to all at once.
type peers struct {
	// header is the newest that this node has seen committed, or nil.
	header atomic.Pointer[roomlog.Header]

	mu  sync.Mutex
	all map[*peer]struct{}
	// beat is the leader's newest heartbeat, or nil if this node does not lead.
	beat *clusterpb.LeaderHeartbeat
	// spoke is when that was made, or the node's state was last sent in its place.
	spoke time.Time
	// refused have been told why, and are closed with the next keepalive. Closing
	// at once would drop the reason.
	refused []*peer
}

func (ps *peers) add(p *peer) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.all[p] = struct{}{}
}

func (ps *peers) remove(p *peer) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	delete(ps.all, p)
}

// live returns the links that have brought something lately.
func (ps *peers) live() (all []*peer) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for p := range ps.all {
		if p.unanswered.Load() <= silentAfter {
			all = append(all, p)
		}
	}
	return all
}

// hellos returns those of the live links.
func (ps *peers) hellos() (all []*clusterpb.Hello) {
	for _, p := range ps.live() {
		all = append(all, p.Hello)
	}
	return all
}

// gateways returns the links of gateways, silent ones included.
func (ps *peers) gateways() (all []*lead.Peer) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for p := range ps.all {
		if p.Hello.GetGateway() != "" {
			all = append(all, &p.Peer)
		}
	}
	return all
}

// check returns the reason to refuse a process, or nil.
func (ps *peers) check(hello *clusterpb.Hello) error {
	header := cmp.Or(ps.header.Load(), &roomlog.Header{})
	return cmp.Or(checkVersion(header.Version(), hello), checkPosition(header, hello))
}

// keepAlive tells the links how the node stands: all of them if that has changed, and else
// the other nodes, which do not ask. It ends those that are dead, or that a commit has put in the wrong.
func (ps *peers) keepAlive(state *clusterpb.NodeState, changed bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.refused {
		p.conn.Close()
	}
	ps.refused = nil
	m := &clusterpb.FromStore{Node: state}
	for p := range ps.all {
		if p.unanswered.Add(1) > deadAfter {
			p.conn.Close()
		}
		if ps.accept(p, ps.check(p.Hello)) && (changed || p.isSibling()) {
			p.conn.Send(m)
		}
	}
}

// standInForHeartbeat sends a leader's state in place of heartbeats that slow commits hold up.
// A distant peer that only asked once they were overdue would get the answer after its last word had lapsed.
func (ps *peers) standInForHeartbeat(state *clusterpb.NodeState) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.beat == nil || time.Since(ps.spoke) < sendAfter {
		return
	}
	ps.spoke = time.Now()
	m := &clusterpb.FromStore{Node: state}
	for p := range ps.all {
		if !p.isSibling() {
			p.conn.Send(m)
		}
	}
}

// heartbeat sends the leader's heartbeat, which also tells a peer that it is accepted. A link
// gets it at once, after the list of shards, if the term, the generation, the cluster version or that list is news to it.
func (ps *peers) heartbeat(beat *clusterpb.LeaderHeartbeat) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.beat, ps.spoke = beat, time.Now()
	if beat == nil {
		return
	}
	list := sync.OnceValue(func() *logpb.ShardList { return ps.header.Load().List() })
	for p := range ps.all {
		if p.isSibling() || !ps.accept(p, ps.check(p.Hello)) {
			continue
		}
		news := p.beat.GetTerm() != beat.GetTerm() || p.beat.GetGeneration() != beat.GetGeneration() ||
			p.beat.GetClusterVersion() != beat.GetClusterVersion() || p.beat.GetListVersion() != beat.GetListVersion()
		if news && beat.GetListVersion() != 0 {
			p.conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_ShardList{ShardList: list()}})
		}
		if news || age(p.beat, beat.GetTimeUs()) >= sendAfter {
			p.beat = beat
			p.conn.Send(heartbeatMessage(beat))
		}
	}
}

// reply answers a worker's heartbeat with the leader's, if that is fresh and it is time for one.
// The same packet then carries TCP's acknowledgement.
func (ps *peers) reply(p *peer, clock int64, wait time.Duration) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.beat == nil || p.beat.GetTerm() != ps.beat.GetTerm() || age(p.beat, clock) < replyAfter || age(ps.beat, clock) > leaderHeartbeatEvery {
		return
	}
	p.beat = proto.CloneOf(ps.beat)
	p.beat.TimeUs = clock
	p.conn.SendWithin(heartbeatMessage(p.beat), wait)
}

// checkClock tells a peer if its reckoning of the shard's clock was ahead on arrival. Only a leader that commits may.
func (ps *peers) checkClock(p *peer, reckoning, clock int64) {
	ahead := reckoning - clock
	if ahead < clockTolerance.Microseconds() {
		return
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.beat != nil && age(ps.beat, clock) < sendAfter {
		p.conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_AheadUs{AheadUs: ahead}})
	}
}

func age(beat *clusterpb.LeaderHeartbeat, clock int64) time.Duration {
	return time.Duration(clock-beat.GetTimeUs()) * time.Microsecond
}

func heartbeatMessage(beat *clusterpb.LeaderHeartbeat) *clusterpb.FromStore {
	return &clusterpb.FromStore{Kind: &clusterpb.FromStore_LeaderHeartbeat{LeaderHeartbeat: beat}}
}

// accept reports whether there is no objection to a link, and refuses it if there is.
func (ps *peers) accept(p *peer, objection error) bool {
	if objection != nil {
		refuse(p.conn, nil, objection)
		delete(ps.all, p)
		ps.refused = append(ps.refused, p)
	}
	return objection == nil
}

// unfitError refuses a process as a whole, which then uses no shard and says why.
type unfitError struct{ error }

// refuse tells a link why it is not served. An answer to a Hello must have the state, which says whose refusal it is.
func refuse(conn *link.Conn, state *clusterpb.NodeState, why error) {
	_, unfit := errors.AsType[unfitError](why)
	conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Refusal{Refusal: why.Error()}, RefusesProcess: unfit, Node: state})
	linksRefused.Inc()
}
