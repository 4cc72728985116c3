package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/gateway/socket"
	"github.com/lanternwork/lantern/internal/livekit/rtc"
)

// If the gateway crashes, its clients dial others redialGap apart on average. An owner takes
// somebody who has no signalling and no media for away a little after maxRedialSpread.
const redialGap, maxRedialSpread = 125 * time.Microsecond, 1200 * time.Millisecond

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

func (cs *clients) count() int {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return len(cs.open)
}

func (cs *clients) redialSpreadMs() uint32 {
	return uint32(min(time.Duration(cs.count())*redialGap, maxRedialSpread).Milliseconds())
}

func (cs *clients) all() []*client {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return slices.AppendSeq(make([]*client, 0, len(cs.open)), maps.Keys(cs.open))
}

// sweep applies the timeouts until ctx ends, and then closes what is still open. While the gateway
// is behind, a client's input may be waiting for its turn, so each timeout is longer by that wait.
func (cs *clients) sweep(ctx context.Context, backlog backlog, livekit *rtc.Server) {
	for {
		select {
		case <-time.After(socket.SweepEvery):
			cs.senders.forget(time.Now())
			delay := backlog().Longest
			for _, c := range cs.all() {
				c.sweep(delay)
			}
			livekit.Sweep(delay)
		case <-ctx.Done():
			for _, c := range cs.all() {
				c.Abandon()
			}
			livekit.Close()
			return
		}
	}
}
