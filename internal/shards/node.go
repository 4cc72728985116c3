package shards

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/storeid"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// A link that has been quiet for askAfter is asked for a keepalive at each look.
	// After maxUnanswered of those a fresh link is tried, since after a partition
	// TCP's own back-off would take far longer.
	askAfter      = 750 * time.Millisecond
	lookEvery     = 500 * time.Millisecond
	maxUnanswered = 2
	// While the leader is heard, nothing waits for another node's link, so calmAskAfter takes the place of askAfter.
	calmAskAfter = 2750 * time.Millisecond
	// dialLimit is below TCP's second SYN retry, for the same reason.
	dialLimit = 2 * time.Second
	// answerGap spaces the answers to the leader's heartbeats, by which it counts the gateways.
	answerGap = 350 * time.Millisecond

	minRedial = 10 * time.Millisecond
	maxRedial = 200 * time.Millisecond
	// otherStoreRedial spares a store that has only been given a stale address.
	otherStoreRedial = 2 * time.Second
)

var errOutdated = errors.New("its build is too old for this one: upgrade the store first, as docs/upgrade.md says")

// ask returns a request for a keepalive.
func (s *Set) ask() *clusterpb.ToStore {
	return &clusterpb.ToStore{Ask: true, Upgrading: s.upgrading()}
}

// askAll asks every node of every shard for a keepalive.
func (s *Set) askAll() {
	for _, sh := range s.all() {
		for _, n := range sh.roster.nodes() {
			if conn := n.conn.Load(); conn != nil {
				conn.Send(s.ask())
			}
		}
	}
}

// upgrading reports whether a server knows of an unfinished upgrade. A shard that is being founded again can learn of that only so.
func (s *Set) upgrading() bool {
	unfinished := func(sh *shard) bool { return sh.clusterVersion.Load() == version.Previous }
	return s.layout.isServer() && slices.ContainsFunc(s.all(), unfinished)
}

// node keeps one store node connected.
type node struct {
	shard   *shard
	address string
	// learnt means that the address came from the store, which gave it for the name listedAs.
	learnt   bool
	listedAs string
	// The roster's lock guards what it last said of itself and the others, whether the last dial failed, and how to stop dialling.
	name    string
	others  []*clusterpb.NodeAddress
	failing bool
	hangUp  context.CancelFunc
	conn    atomic.Pointer[link.Conn]
	// hasQuorum is the node's last word, and counts while its link is not quiet.
	hasQuorum atomic.Bool
	// objects means that the node has refused this process's list of shards.
	objects    atomic.Bool
	heartbeats heartbeats
}

// keep holds a link open until ctx ends. A store node takes a closed link for
// a dead worker, so a quiet link is closed only once its replacement works.
func (n *node) keep(ctx context.Context) {
	redial, complaint := minRedial, ""
	for ctx.Err() == nil {
		conn, said, err := n.dial(ctx)
		if err == nil {
			redial, complaint = minRedial, ""
			if old := n.conn.Swap(conn); old != nil {
				old.Close()
			}
			go n.read(ctx, conn, said, false)
			n.shard.awaitQuiet(ctx, conn)
		} else if ctx.Err() == nil {
			n.shard.roster.dialled(n, false)
			if errors.Is(err, errOtherStore) {
				redial = otherStoreRedial
			} else {
				n.shard.identity.note(n.address, answer{})
			}
			if err.Error() != complaint {
				complaint = err.Error()
				slog.Warn("cannot reach a store node", "address", n.address, "error", err)
			}
		}
		pause(ctx, redial)
		redial = min(2*redial, maxRedial)
	}
	if conn := n.conn.Swap(nil); conn != nil {
		conn.Close()
	}
}

// dial returns a link whose Hello the node has accepted, and what it said of its store.
func (n *node) dial(ctx context.Context) (*link.Conn, answer, error) {
	ctx, cancel := context.WithTimeout(ctx, dialLimit)
	defer cancel()
	conn, err := link.Dial(ctx, n.address, n.shard.set.cfg.TLS)
	if err != nil {
		return nil, answer{}, err
	}
	said, err := n.greet(ctx, conn, n.shard.hello())
	if err != nil {
		return nil, answer{}, err
	}
	n.objects.Store(false)
	n.shard.roster.dialled(n, true)
	n.hear(said.state)
	return conn, said, nil
}

func (n *node) hear(state *clusterpb.NodeState) {
	n.hasQuorum.Store(state.GetHasQuorum())
	n.shard.roster.hear(n, state)
}

// greet sends a Hello and waits for its answer. It closes the link if it fails.
func (n *node) greet(ctx context.Context, conn *link.Conn, hello *clusterpb.Hello) (said answer, err error) {
	if conn.Outdated() { // As a leader it would not say when its log may have gone back.
		conn.Close()
		return answer{}, errOutdated
	}
	defer context.AfterFunc(ctx, conn.Close)()
	conn.Send(&clusterpb.ToStore{TimeUs: n.shard.reckoning(), Upgrading: n.shard.set.upgrading(), Kind: &clusterpb.ToStore_Hello{Hello: hello}})
	var m clusterpb.FromStore
	if err := conn.Receive(&m); err != nil {
		return said, fmt.Errorf("no answer to the hello: %w", err)
	}
	if err := n.checkStore(ctx, conn, &said, &m); err != nil {
		return said, err
	}
	if m.GetRefusal() != "" {
		n.refused(conn, &m)
		return said, errors.New(m.GetRefusal())
	}
	conn.Pace(MinWriteGap)
	return said, nil
}

// checkStore adds a message to what a link has said of its store, and closes the link unless it may be believed.
// A link that named no store at first may name one later, when its node has joined one.
func (n *node) checkStore(ctx context.Context, conn *link.Conn, said *answer, m *clusterpb.FromStore) error {
	named := storeid.ID(cmp.Or(m.GetNode().GetStore(), m.GetLeaderHeartbeat().GetStore()))
	if m.GetNode() == nil && (named == 0 || named == said.store) {
		return nil
	}
	*said = answer{store: cmp.Or(named, said.store), state: cmp.Or(m.GetNode(), said.state)}
	err := n.shard.identity.check(ctx, n.address, *said)
	if err != nil {
		conn.Close()
	}
	return err
}

func (n *node) refused(conn *link.Conn, m *clusterpb.FromStore) {
	conn.Close()
	// The first shard's list outweighs a later shard's objection, and may still be on its way. The node is asked again.
	premature := n.shard.index > 0 && n.shard.set.uptime() < startupWait
	if m.GetRefusesProcess() && !n.learnt && !premature {
		n.objects.Store(true)
		n.shard.objected(n.address, m.GetRefusal())
	}
}

// read takes a link's messages until it ends. A tunnelled one is from the leader, not from this node.
func (n *node) read(ctx context.Context, conn *link.Conn, said answer, tunnelled bool) {
	var answered time.Time
	heartbeats := &n.heartbeats
	if tunnelled {
		heartbeats = &n.shard.tunnel.heartbeats
	}
	for {
		m := &clusterpb.FromStore{}
		if conn.Receive(m) != nil {
			return
		}
		if err := n.checkStore(ctx, conn, &said, m); err != nil {
			slog.Warn("closing the link to a store node", "address", n.address, "because", err)
			return
		}
		switch m.GetKind().(type) {
		case nil:
			if deniesLeading(m.GetNode()) && conn == n.shard.leader.Load() {
				n.shard.tunnel.deposed.Store(conn)
			}
			if !tunnelled {
				n.hear(m.GetNode())
				n.shard.tunnel.consider(n, m.GetNode().GetFollowedUs())
			}
		case *clusterpb.FromStore_Refusal:
			n.refused(conn, m)
		case *clusterpb.FromStore_Ping:
			heartbeats.ping()
			n.shard.receive(conn, m, tunnelled)
		default:
			n.shard.receive(conn, m, tunnelled)
		}
		// A worker has heartbeats of its own.
		if m.GetLeaderHeartbeat() != nil && n.shard.set.cfg.Hello.GetWorker() == nil && time.Since(answered) >= answerGap {
			answered = time.Now()
			conn.Send(&clusterpb.ToStore{TimeUs: n.shard.reckoning()})
		}
	}
}

// awaitQuiet returns when a link has ended or stopped answering. It counts looks and
// not time, since a process that was itself stopped has yet to read what came meanwhile.
func (s *shard) awaitQuiet(ctx context.Context, conn *link.Conn) {
	for unanswered := 0; ; {
		select {
		case <-conn.Done():
			return
		case <-ctx.Done():
			return
		case <-time.After(actor.UntilNext(lookEvery)):
		}
		switch {
		case conn.Quiet() < askAfter, unanswered == 0 && conn.Quiet() < calmAskAfter && s.untilDoubt() > 0:
			unanswered = 0
		case unanswered == maxUnanswered:
			return
		default:
			unanswered++
			conn.Send(s.set.ask())
		}
	}
}
