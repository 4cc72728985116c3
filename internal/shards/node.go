package shards

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// A link that has been quiet for askAfter is asked for a keepalive at each look.
	// After maxUnanswered of those a fresh link is tried, since after a partition
	// TCP's own back-off would take far longer.
	askAfter      = 750 * time.Millisecond
	lookEvery     = 500 * time.Millisecond
	maxUnanswered = 2
	// dialLimit is below TCP's second SYN retry, for the same reason.
	dialLimit = 2 * time.Second
	// answerGap spaces the answers to the leader's heartbeats, by which it counts the gateways.
	answerGap = 350 * time.Millisecond

	minRedial = 10 * time.Millisecond
	maxRedial = 200 * time.Millisecond
)

var ask = &clusterpb.ToStore{Ask: true}

// node keeps one store node connected.
type node struct {
	shard   *shard
	address string
	// learnt means that the address came from the store.
	learnt bool
	// The roster's lock guards what it last said of itself and the others, whether the last dial failed, and whether the store has removed it.
	name    string
	others  []*clusterpb.NodeAddress
	failing bool
	removed bool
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
		conn, err := n.dial(ctx)
		if err == nil {
			redial, complaint = minRedial, ""
			if old := n.conn.Swap(conn); old != nil {
				old.Close()
			}
			go n.read(conn, false)
			awaitQuiet(ctx, conn)
		} else if ctx.Err() == nil {
			n.shard.roster.dialled(n, "", false)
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

// dial returns a link whose Hello the node has accepted.
func (n *node) dial(ctx context.Context) (*link.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialLimit)
	defer cancel()
	conn, err := link.Dial(ctx, n.address, n.shard.set.cfg.TLS)
	if err != nil {
		return nil, err
	}
	state, err := n.greet(ctx, conn, n.shard.hello())
	if err != nil {
		return nil, err
	}
	n.objects.Store(false)
	n.shard.roster.dialled(n, state.GetName(), true)
	n.hear(state)
	return conn, nil
}

func (n *node) hear(state *clusterpb.NodeState) {
	n.hasQuorum.Store(state.GetHasQuorum())
	n.shard.roster.hear(n, state)
}

// greet sends a Hello and waits for its answer. It closes the link if it fails.
func (n *node) greet(ctx context.Context, conn *link.Conn, hello *clusterpb.Hello) (*clusterpb.NodeState, error) {
	defer context.AfterFunc(ctx, conn.Close)()
	conn.Send(&clusterpb.ToStore{TimeUs: n.shard.reckoning(), Kind: &clusterpb.ToStore_Hello{Hello: hello}})
	var answer clusterpb.FromStore
	if err := conn.Receive(&answer); err != nil {
		return nil, fmt.Errorf("no answer to the hello: %w", err)
	}
	if answer.GetRefusal() != "" {
		n.refused(conn, &answer)
		return nil, errors.New(answer.GetRefusal())
	}
	conn.Pace(MinWriteGap)
	return answer.GetNode(), nil
}

func (n *node) refused(conn *link.Conn, m *clusterpb.FromStore) {
	conn.Close()
	if m.GetRefusesProcess() && !n.learnt {
		n.objects.Store(true)
		n.shard.objected(n.address, m.GetRefusal())
	}
}

// read takes a link's messages until it ends. A tunnelled one is from the leader, not from this node.
func (n *node) read(conn *link.Conn, tunnelled bool) {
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
			conn.Send(&clusterpb.ToStore{})
		}
	}
}

// awaitQuiet returns when a link has ended or stopped answering. It counts looks and
// not time, since a process that was itself stopped has yet to read what came meanwhile.
func awaitQuiet(ctx context.Context, conn *link.Conn) {
	for unanswered := 0; ; {
		select {
		case <-conn.Done():
			return
		case <-ctx.Done():
			return
		case <-time.After(lookEvery):
		}
		switch {
		case conn.Quiet() < askAfter:
			unanswered = 0
		case unanswered == maxUnanswered:
			return
		default:
			unanswered++
			conn.Send(ask)
		}
	}
}
