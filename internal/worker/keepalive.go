package worker

import (
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	keepaliveInterval = 100 * time.Millisecond
	gatewayTimeout    = 10 * time.Second
)

// keepalives shows a gateway that the worker is alive and which shards it has,
// and ends the link if the gateway falls silent.
type keepalives struct {
	worker *worker
	conn   *link.Conn

	// mu keeps an older list of shards from overtaking a newer one.
	mu sync.Mutex
	// asked is set once the gateway has shown that it asks for the keepalives that it needs.
	asked bool
	told  []uint32
}

func startKeepalives(w *worker, c *link.Conn) *keepalives {
	k := &keepalives{worker: w, conn: c}
	c.SetReadDeadline(time.Now().Add(gatewayTimeout))
	go k.run()
	return k
}

func (k *keepalives) run() {
	for {
		k.send(false)
		select {
		// All links keep one phase, and so share a wake-up.
		case <-time.After(keepaliveInterval - k.worker.now()%keepaliveInterval):
		case <-k.conn.Done():
			return
		}
	}
}

// received takes each message from the gateway.
func (k *keepalives) received(m *clusterpb.ToWorker) {
	if m.GetKeepalive() != nil {
		k.conn.SetReadDeadline(time.Now().Add(gatewayTimeout))
	}
	if m.GetKeepalive().GetAsk() {
		k.send(true)
	}
}

// send leaves out a keepalive that was not asked for, if the gateway has no need of it.
func (k *keepalives) send(answer bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	var available []uint32
	for shard := range k.worker.shards {
		if k.worker.store.Available(shard) {
			available = append(available, uint32(shard))
		}
	}
	if answer || !k.asked || !slices.Equal(available, k.told) {
		k.conn.Send(&clusterpb.FromWorker{Worker: k.worker.id, ShardsAvailable: available, TakesBatches: true})
	}
	k.asked, k.told = k.asked || answer, available
}
