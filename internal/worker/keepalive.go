package worker

import (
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
}

func startKeepalives(w *worker, c *link.Conn) *keepalives {
	k := &keepalives{worker: w, conn: c}
	c.SetReadDeadline(time.Now().Add(gatewayTimeout))
	go k.run()
	return k
}

func (k *keepalives) run() {
	for {
		k.conn.Send(k.message())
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
}

func (k *keepalives) message() *clusterpb.FromWorker {
	m := &clusterpb.FromWorker{Worker: k.worker.id}
	for shard := range k.worker.shards {
		if k.worker.store.Available(shard) {
			m.ShardsAvailable = append(m.ShardsAvailable, uint32(shard))
		}
	}
	return m
}
