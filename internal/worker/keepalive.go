package worker

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	keepaliveInterval = 100 * time.Millisecond
	// GatewayTimeout is the silence after which a worker closes a gateway's link.
	GatewayTimeout = 10 * time.Second
)

// keepalives shows gateways that the worker is alive and which shards it has. One goroutine
// serves all links, so a worker's timers do not grow with the number of gateways.
type keepalives struct {
	// mu also keeps an older list of shards from overtaking a newer one.
	mu sync.Mutex
	// asks says for each link whether its gateway has shown that it asks for the keepalives that it needs.
	asks map[*link.Conn]bool
	// told is what all have been told.
	told []uint32
	// linked means that some gateway has had a link.
	linked atomic.Bool
}

func (w *Worker) keepalive() *clusterpb.FromWorker {
	m := &clusterpb.FromWorker{Worker: w.ID}
	for shard := range w.Store.Count() {
		if w.Store.Available(shard) {
			m.ShardsAvailable = append(m.ShardsAvailable, uint32(shard))
		}
	}
	return m
}

func (k *keepalives) run(ctx context.Context, w *Worker) {
	for {
		select {
		case <-time.After(actor.UntilNext(keepaliveInterval)):
			k.mu.Lock()
			k.send(w.keepalive(), func(_ *link.Conn, asks bool) bool { return !asks })
			k.mu.Unlock()
		case <-ctx.Done():
			return
		}
	}
}

// answer sends a keepalive on a link that is new, or has asked for one.
func (k *keepalives) answer(w *Worker, c *link.Conn, asked bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.asks == nil {
		k.asks = map[*link.Conn]bool{}
	}
	k.asks[c] = asked
	k.linked.Store(true)
	k.send(w.keepalive(), func(to *link.Conn, _ bool) bool { return to == c })
}

// carry asks every gateway to pass evictions on, since any of them may be the only one that reaches the failed worker.
func (k *keepalives) carry(w *Worker, evictions *clusterpb.Evictions) {
	k.mu.Lock()
	defer k.mu.Unlock()
	m := w.keepalive()
	m.Evictions = evictions
	k.send(m, func(*link.Conn, bool) bool { return true })
}

// invite gives a question to one gateway. That is drawn afresh each time, so that a repeat gets past one that is stuck.
func (k *keepalives) invite(w *Worker, question *clusterpb.Invite) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.asks) == 0 {
		return
	}
	chosen, m := slices.Collect(maps.Keys(k.asks))[rand.N(len(k.asks))], w.keepalive()
	m.Invite = question
	k.send(m, func(to *link.Conn, _ bool) bool { return to == chosen })
}

// send gives a keepalive to the links that it is due on, or to all if it has news.
func (k *keepalives) send(m *clusterpb.FromWorker, due func(c *link.Conn, asks bool) bool) {
	news := !slices.Equal(m.ShardsAvailable, k.told)
	k.told = m.ShardsAvailable
	for c, asks := range k.asks {
		if news || due(c, asks) {
			c.Send(m)
		}
	}
}

func (k *keepalives) forget(c *link.Conn) {
	k.mu.Lock()
	defer k.mu.Unlock()
	delete(k.asks, c)
}
