package e2e

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/sim/standstill"
	"github.com/lanternwork/lantern/token"
)

func (d datagram) isSTUN() bool  { return d[0] < 4 }
func (d datagram) isCheck() bool { return d[0] == 0 && d[1] == 1 }

func (d datagram) isNomination() bool {
	m := &stun.Message{Raw: d}
	return d.isCheck() && m.Decode() == nil && m.Contains(ice.AttrEpoch)
}

// withoutStandby makes a client deaf to workers' checks, so that only signalling can move it.
func withoutStandby(cfg *client.Config, _ *token.Claims) {
	listen := cfg.Listen
	cfg.Listen = func(receive client.Receiver) (client.Socket, error) {
		return listen(func(d []byte, from netip.AddrPort) {
			if !datagram(d).isCheck() {
				receive(d, from)
			}
		})
	}
}

// standsBy waits until the standby of each person's newest route has checked her.
func (c *call) standsBy(people ...*person) {
	c.t.Helper()
	for _, p := range people {
		c.await(func() error {
			p.wire.mu.Lock()
			defer p.wire.mu.Unlock()
			if !slices.Contains(p.wire.paired, p.wire.route.GetStandby()) {
				return fmt.Errorf("%s has no pair to a standby", p.name)
			}
			return nil
		})
	}
}

// outlasts does something to a worker, and waits until p plays some sources under the next epoch. It needs no signalling.
func (p *person) outlasts(fault func() error, sources ...*source) {
	p.t.Helper()
	p.mu.Lock()
	next := p.epoch + 1
	p.mu.Unlock()
	p.call.check(fault())
	p.call.awaitWithin(recovery, func() error {
		p.mu.Lock()
		defer p.mu.Unlock()
		if slices.ContainsFunc(sources, func(s *source) bool { return p.played[view{s.ID(), 0, next}] < 10 }) {
			return fmt.Errorf("%s lacks media of epoch %d; so far %+v", p.name, next, p.played)
		}
		return nil
	})
}

func TestAStandbyTakesOverWithNoGateway(t *testing.T) {
	for name, fault := range map[string]func(*cluster.Process) error{
		"kill": (*cluster.Process).Kill, "pause": (*cluster.Process).Pause, "drain": (*cluster.Process).Drain,
	} {
		t.Run(name, func(t *testing.T) {
			c := startCall(t, 3)
			signalling, err := c.NewBalancer()
			c.check(err)
			p := c.pair(func(cfg *client.Config, _ *token.Claims) { cfg.Gateways = []string{signalling.URL()} })
			c.standsBy(p.ada, p.bob)
			signalling.Cut()
			owner, machine := p.bob.owner(), standstill.Watch(t)
			p.bob.outlasts(func() error { return fault(owner) }, p.camera, p.microphone)
			if skips, _ := p.bob.tally(); name == "drain" && skips > 2*framesExcused(machine, audioInterval) {
				t.Errorf("the drain lost %d frames", skips)
			}
			if p.bob.owner() != owner {
				t.Error("signalling got through")
			}
			keptTheirKeys(t, p.ada, p.bob)
		})
	}
}

func TestLostNominationsAreRepeated(t *testing.T) {
	c := startCall(t, 2)
	signalling, err := c.NewBalancer()
	c.check(err)
	p := c.pair(func(cfg *client.Config, _ *token.Claims) { cfg.Gateways = []string{signalling.URL()} })
	c.standsBy(p.ada, p.bob)
	signalling.Cut()
	var nominations atomic.Int32
	p.ada.wire.filter(dropping(func(d datagram) bool { return d.isNomination() && nominations.Add(1) <= 3 }), nil)
	p.bob.outlasts(p.bob.owner().Kill, p.camera, p.microphone)
}

// Each worker comes back at its old address, and is the next standby.
func TestStandbyAfterStandbyTakesOverAndNoOldNominationCounts(t *testing.T) {
	c := startCall(t, 2)
	p := c.pair()
	var replays []func()
	p.ada.wire.filter(func(d datagram, pass func()) {
		pass()
		if d.isNomination() {
			p.ada.wire.mu.Lock()
			defer p.ada.wire.mu.Unlock()
			replays = append(replays, pass)
		}
	}, nil)
	seen := 0
	for range 3 {
		c.standsBy(p.ada, p.bob)
		owner := p.ada.handOff((*cluster.Process).Kill)
		var old []func()
		c.await(func() error {
			p.ada.wire.mu.Lock()
			defer p.ada.wire.mu.Unlock()
			if len(replays) == seen {
				return errors.New("ada was not nominated")
			}
			old, seen = replays[:seen], len(replays)
			return nil
		})
		for _, replay := range old {
			replay()
		}
		p.flows()
		c.revive(owner)
	}
	keptTheirKeys(t, p.ada, p.bob)
}

// The client's NAT has forgotten the standby, so nothing from there arrives until the client sends there again.
func TestADrainToAStandbyWithADeadPairLosesNothing(t *testing.T) {
	c := startCall(t, 2)
	p := c.pair(func(cfg *client.Config, _ *token.Claims) { cfg.Trace.CheckDelay = func() time.Duration { return 0 } })
	c.standsBy(p.ada, p.bob)
	p.bob.wire.mu.Lock()
	p.bob.wire.forgotten = p.bob.wire.route.StandbyAddresses[0]
	p.bob.wire.mu.Unlock()
	machine := standstill.Watch(t)
	p.bob.handOff((*cluster.Process).Drain)
	c.await(func() error {
		p.bob.wire.mu.Lock()
		defer p.bob.wire.mu.Unlock()
		if p.bob.wire.forgotten != "" {
			return errors.New("bob has not restarted ICE")
		}
		return nil
	})
	p.flows()
	if skips, repaired := p.bob.tally(); skips+repaired > 2*framesExcused(machine, audioInterval) {
		t.Errorf("%d frames were lost, and %d packets repaired", skips, repaired)
	}
}
