package shards

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// quietLimit is how long a link may carry nothing before a fresh one is
	// tried. After a partition, TCP's own back-off would take far longer.
	quietLimit = 1500 * time.Millisecond
	// dialLimit is below TCP's second SYN retry, for the same reason.
	dialLimit = 2 * time.Second

	// writeGap gathers the appends of a worker's rooms. The leader's CPU follows
	// the number of writes that it is sent, and not the number of changes.
	writeGap = 5 * time.Millisecond

	minRedial = 10 * time.Millisecond
	maxRedial = 200 * time.Millisecond
)

// node keeps one store node connected.
type node struct {
	shard   *shard
	address string
	conn    atomic.Pointer[link.Conn]
}

// keep holds a link open until ctx ends. A store node takes a closed link for
// a dead worker, so a quiet link is closed only once its replacement works.
func (n *node) keep(ctx context.Context) {
	pause, complaint := minRedial, ""
	for ctx.Err() == nil {
		conn, err := n.dial(ctx)
		if err == nil {
			pause, complaint = minRedial, ""
			if old := n.conn.Swap(conn); old != nil {
				old.Close()
			}
			n.watch(ctx, conn)
		} else if err.Error() != complaint && ctx.Err() == nil {
			complaint = err.Error()
			slog.Warn("cannot reach a store node", "address", n.address, "error", err)
		}
		select {
		case <-time.After(pause/2 + rand.N(pause/2)):
		case <-ctx.Done():
		}
		pause = min(2*pause, maxRedial)
	}
	if conn := n.conn.Load(); conn != nil {
		conn.Close()
	}
}

// dial returns a link whose Hello the node has accepted.
func (n *node) dial(ctx context.Context) (*link.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialLimit)
	defer cancel()
	conn, err := link.Dial(ctx, n.address, n.shard.cfg.TLS)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, conn.Close)()
	conn.Send(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Hello{Hello: n.shard.hello()}})
	var answer clusterpb.FromStore
	if err := conn.Receive(&answer); err != nil {
		return nil, fmt.Errorf("no answer to the hello: %w", err)
	}
	if refusal := answer.GetRefusal(); refusal != "" {
		conn.Close()
		return nil, errors.New(refusal)
	}
	conn.Pace(writeGap)
	return conn, nil
}

// watch starts reading a link, and returns when it has ended or gone quiet.
func (n *node) watch(ctx context.Context, conn *link.Conn) {
	var heard atomic.Bool
	go func() {
		for {
			m := &clusterpb.FromStore{}
			if conn.Receive(m) != nil {
				return
			}
			heard.Store(true)
			n.shard.receive(conn, m)
		}
	}()
	for {
		select {
		case <-conn.Done():
			return
		case <-ctx.Done():
			return
		case <-time.After(quietLimit):
			if !heard.Swap(false) {
				return
			}
		}
	}
}
