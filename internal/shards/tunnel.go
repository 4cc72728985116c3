package shards

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// tunnelAfter is how long the leader must commit unheard before it is sought
	// through a follower. It is longer than a TCP retransmission.
	tunnelAfter = 400 * time.Millisecond
	secondLook  = 100 * time.Millisecond
	// tunnelDialLimit leaves time to try another follower.
	tunnelDialLimit = time.Second
)

// tunnel is a link to the leader that a follower carries, for as long as the
// direct one is silent, or its node leads no more. A leader that fails or is only slow
// never causes one, since its followers then see no commits either.
type tunnel struct {
	shard *shard
	// offers has a follower whose log is well ahead of the last heartbeat heard here.
	offers     chan *node
	conn       atomic.Pointer[link.Conn]
	heartbeats heartbeats
	// deposed is the leader's link, if its node has said since its last heartbeat that it does not lead.
	deposed atomic.Pointer[link.Conn]
}

// consider takes the time of a follower's newest commit.
func (t *tunnel) consider(via *node, followedUs int64) {
	if followedUs-t.shard.heardUs.Load() > tunnelAfter.Microseconds() {
		select {
		case t.offers <- via:
		default:
		}
	}
}

func deniesLeading(state *clusterpb.NodeState) bool {
	return state != nil && (state.GetFollowedUs() != 0 || !state.GetHasQuorum())
}

// keep opens a tunnel whenever one is needed, until ctx ends.
func (t *tunnel) keep(ctx context.Context) {
	defer t.close()
	began := time.Now()
	for {
		select {
		case via := <-t.offers:
			if time.Since(began) > tunnelAfter && t.needed(ctx) {
				t.open(ctx, via)
			}
		case <-ctx.Done():
			return
		}
	}
}

// needed looks twice, since a process that was itself stopped has yet to read what the leader sent meanwhile.
func (t *tunnel) needed(ctx context.Context) bool {
	unheard := func() bool { return t.silent(t.shard.leader.Load()) && t.silent(t.conn.Load()) }
	if !unheard() {
		return false
	}
	pause(ctx, secondLook)
	return unheard()
}

// silent reports whether a link brings no word from a leader. One that was deposed still answers.
func (t *tunnel) silent(conn *link.Conn) bool {
	return conn == nil || conn.Quiet() > tunnelAfter || conn == t.deposed.Load()
}

func (t *tunnel) open(ctx context.Context, via *node) {
	conn, err := via.dialLeader(ctx)
	if err != nil {
		slog.Debug("cannot reach the store's leader through a follower", "via", via.address, "error", err)
		return
	}
	slog.Warn("the store's leader is out of reach, so a follower carries the link", "shard", t.shard.index, "via", via.address)
	if old := t.conn.Swap(conn); old != nil {
		old.Close()
	}
	go via.read(ctx, conn, answer{}, true)
}

func (t *tunnel) close() {
	if conn := t.conn.Swap(nil); conn != nil {
		conn.Close()
	}
}

// dialLeader returns a link to whichever node this one follows.
func (n *node) dialLeader(ctx context.Context) (*link.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, tunnelDialLimit)
	defer cancel()
	config := n.shard.set.cfg.TLS
	outer, err := link.Dial(ctx, n.address, config)
	if err != nil {
		return nil, err
	}
	hello := n.shard.hello()
	hello.Tunnel = true
	if _, err := n.greet(ctx, outer, hello); err != nil {
		return nil, err
	}
	inner, err := link.Open(ctx, outer.Stream(), config)
	if err != nil {
		return nil, err
	}
	if _, err := n.greet(ctx, inner, n.shard.hello()); err != nil {
		return nil, err
	}
	return inner, nil
}
