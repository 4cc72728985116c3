package e2e

import (
	"errors"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/token"
)

// senders notes which workers a client hears from, since with no signalling it knows none by name.
type senders struct {
	media, checks atomic.Pointer[netip.AddrPort]
}

func (s *senders) watch(cfg *client.Config, _ *token.Claims) {
	listen := cfg.Listen
	cfg.Listen = func(receive client.Receiver) (client.Socket, error) {
		return listen(func(d []byte, from netip.AddrPort) {
			if datagram(d).isRTP() {
				s.media.Store(&from)
			} else if datagram(d).isCheck() {
				s.checks.Store(&from)
			}
			receive(d, from)
		})
	}
}

func (c *call) workerAt(address netip.AddrPort) *cluster.Process {
	workers := c.Processes(cluster.Worker)
	return workers[slices.IndexFunc(workers, func(w *cluster.Process) bool { return w.Media[0].Port() == address.Port() })]
}

func TestThreeCrashesWithNoGatewayDarkenNobody(t *testing.T) {
	c := startCall(t, 4)
	c.crashThrice(c.Gateways(), func() {
		for _, gateway := range c.Processes(cluster.Gateway) {
			c.check(gateway.Kill())
		}
	})
}

// The gateways go on attaching her to each new owner.
func TestThreeCrashesDarkenNobodyWhoseSignallingIsSilentlyLost(t *testing.T) {
	c := startCall(t, 4)
	signalling, err := c.NewBalancer()
	c.check(err)
	c.crashThrice([]string{signalling.URL()}, signalling.Cut)
}

func TestACrashInAStoreOutageNeedsNoGateway(t *testing.T) {
	for name, start := range map[string]func(*testing.T) *call{
		"direct":  func(t *testing.T) *call { return startCall(t, 2) },
		"relayed": startRelayedCall,
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t)
			p := c.pair()
			if name == "direct" {
				c.standsBy(p.ada, p.bob)
			}
			owner, store := p.bob.owner(), c.Process("s1")
			c.check(c.Process("g1").Kill())
			c.check(store.Pause())
			time.Sleep(3 * time.Second) // After 2 s the log may be behind what the clients know.
			c.check(owner.Kill())
			p.bob.outlasts(store.Resume, p.camera, p.microphone)
			keptTheirKeys(t, p.ada, p.bob)
		})
	}
}

func (c *call) crashThrice(gateways []string, loseSignalling func()) {
	var heard [2]senders
	joined := 0
	p := c.pair(func(cfg *client.Config, claims *token.Claims) {
		heard[joined].watch(cfg, claims)
		joined++
		cfg.Gateways = gateways
	})
	loseSignalling()
	for range 3 {
		// A room whose owners die any sooner is suspected of killing them.
		time.Sleep(3600 * time.Millisecond)
		c.awaitWithin(time.Second, func() error {
			for i := range heard {
				if standby := heard[i].checks.Load(); standby == nil || *standby == *heard[1].media.Load() {
					return errors.New("somebody has no pair to a standby")
				}
			}
			return nil
		})
		p.bob.outlasts(c.workerAt(*heard[1].media.Load()).Kill, p.camera, p.microphone)
	}
	keptTheirKeys(c.t, p.ada, p.bob)
}
