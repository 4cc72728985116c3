package gateway

import (
	"context"
	"net"
	"sync/atomic"
	"time"
)

// RunBehind is Run for a gateway whose clients seem to wait for longer than they do.
func RunBehind(ctx context.Context, cfg Config, extra *atomic.Int64) error {
	return run(ctx, cfg, func(ctx context.Context, listener net.Listener) (network, error) {
		n, err := openNetwork(ctx, listener)
		actual := n.backlog
		n.backlog = func() (int, time.Duration) {
			waiting, delay := actual()
			return waiting, delay + time.Duration(extra.Load())
		}
		return n, err
	})
}
