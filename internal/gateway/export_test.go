package gateway

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/tick"
)

// RunBehind is Run for a gateway whose clients seem to wait for longer than they do.
func RunBehind(ctx context.Context, cfg Config, extra *atomic.Int64) error {
	return run(ctx, cfg, func(ctx context.Context, listener net.Listener) (network, error) {
		n, err := openNetwork(ctx, listener)
		if jam, ok := listener.(Jammed); ok {
			n.listener = Jammed{tick.Unpolled(jam.Listener), jam.Delay}
		}
		actual := n.backlog
		n.backlog = func() (int, time.Duration) {
			waiting, delay := actual()
			return waiting, delay + time.Duration(extra.Load())
		}
		return n, err
	})
}

// WithMaxGoodbyes lowers the number of goodbyes that a gateway keeps.
func WithMaxGoodbyes(most int32) func(*Config) { return func(cfg *Config) { cfg.maxGoodbyes = most } }

// Jammed makes a listener's connections wait for a delay whenever they ask for a turn that is not urgent.
type Jammed struct {
	net.Listener
	Delay time.Duration
}

func (j Jammed) Accept() (net.Conn, error) {
	conn, err := j.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return jammedStream{conn.(tick.Stream), j.Delay}, nil
}

type jammedStream struct {
	tick.Stream
	delay time.Duration
}

func (s jammedStream) Wake(priority tick.Priority) {
	if priority <= tick.Urgent {
		s.Stream.Wake(priority)
	} else {
		time.AfterFunc(s.delay, func() { s.Stream.Wake(priority) })
	}
}
