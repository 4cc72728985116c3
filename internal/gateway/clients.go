package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/gateway/socket"
)

// clients is the set of open WebSockets. One sweep over it takes the place of a timer for each.
type clients struct {
	mu   sync.Mutex
	open map[*client]struct{}

	senders senders
}

func (cs *clients) add(c *client) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.open[c] = struct{}{}
	clientsGauge.Inc()
}

func (cs *clients) remove(c *client) {
	cs.senders.remove(c)
	cs.mu.Lock()
	defer cs.mu.Unlock()
	delete(cs.open, c)
	clientsGauge.Dec()
}

func (cs *clients) all() []*client {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return slices.AppendSeq(make([]*client, 0, len(cs.open)), maps.Keys(cs.open))
}

// sweep applies the timeouts until ctx ends, and then closes what is still open. While the gateway
// is behind, a client's silence may be input that is waiting for its turn, so it does not count.
func (cs *clients) sweep(ctx context.Context, behind *atomic.Bool) {
	for {
		select {
		case <-time.After(socket.SweepEvery):
			if cs.senders.forget(time.Now()); behind.Load() {
				continue
			}
			for _, c := range cs.all() {
				c.sweep()
			}
		case <-ctx.Done():
			for _, c := range cs.all() {
				c.Abandon()
			}
			return
		}
	}
}
