package gateway

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/tick"
)

// RunBehind is Run for a gateway whose clients seem to wait for longer than they do. A value in longTurn holds up one turn of a link.
func RunBehind(ctx context.Context, cfg Config, extra, longTurn *atomic.Int64) error {
	return run(ctx, cfg, func(ctx context.Context, listener net.Listener) (network, error) {
		n, err := openNetwork(ctx, listener)
		if jam, ok := listener.(Jammed); ok {
			n.listener = Jammed{tick.Unpolled(jam.Listener), jam.Delay}
		}
		n.dialer = slowDialer{n.dialer, longTurn}
		actual := n.backlog
		n.backlog = func() tick.Backlog {
			b, more := actual(), time.Duration(extra.Load())
			return tick.Backlog{Waiting: b.Waiting, Longest: b.Longest + more, General: b.General + more}
		}
		return n, err
	})
}

type slowDialer struct {
	link.Dialer
	longTurn *atomic.Int64
}

func (d slowDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := d.Dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return slowStream{conn.(tick.Stream), d.longTurn}, nil
}

type slowStream struct {
	tick.Stream
	longTurn *atomic.Int64
}

func (s slowStream) Drive(serve func()) {
	s.Stream.Drive(func() {
		time.Sleep(time.Duration(s.longTurn.Swap(0)))
		serve()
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

// WithRoomLocks sends a function that takes a room's lock, and returns one that lets it go.
func WithRoomLocks(to chan<- func(room string) (unlock func())) func(*Config) {
	return func(cfg *Config) {
		cfg.started = func(g *gateway) {
			to <- func(name string) func() {
				r, _, _ := g.rooms.acquire(name)
				r.turns.lock.Lock()
				return func() {
					r.turns.lock.Unlock()
					g.rooms.release(r)
				}
			}
		}
	}
}
