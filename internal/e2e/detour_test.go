package e2e

import (
	"errors"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/sim/standstill"
	"github.com/lanternwork/lantern/token"
)

// lostRoute drops all that passes between a client and one port.
type lostRoute struct{ port atomic.Uint32 }

type detouredSocket struct {
	client.Socket
	lost *lostRoute
}

func (l *lostRoute) leadsTo(address netip.AddrPort) bool {
	return uint32(address.Port()) == l.port.Load()
}

func (l *lostRoute) option(cfg *client.Config, _ *token.Claims) {
	listen := cfg.Listen
	cfg.Listen = func(receive client.Receiver) (client.Socket, error) {
		socket, err := listen(func(d []byte, from netip.AddrPort) {
			if !l.leadsTo(from) {
				receive(d, from)
			}
		})
		return detouredSocket{socket, l}, err
	}
}

func (s detouredSocket) Send(datagrams [][]byte, to netip.AddrPort) {
	if !s.lost.leadsTo(to) {
		s.Socket.Send(datagrams, to)
	}
}

func TestSomebodyWithNoRouteToHerWorkerJoinsByItsStandby(t *testing.T) {
	c := startCall(t, 2)
	p, lost := c.pair(), new(lostRoute)
	owner := p.bob.owner()
	lost.port.Store(uint32(owner.Media[0].Port()))
	eve := c.join("eve", lost.option)
	eve.watch(0, p.camera, 0)
	if eve.owner() != owner {
		t.Error("the room has moved")
	}
	c.standsBy(eve)
	eve.outlasts(owner.Kill, p.camera, p.microphone)
	keptTheirKeys(t, eve)
}

func TestSomebodyWhoLosesHerRouteIsBackWithinTwoSeconds(t *testing.T) {
	c := startCall(t, 2)
	p, lost := c.pair(), new(lostRoute)
	eve := c.join("eve", lost.option)
	voice := eve.microphone()
	eve.watch(0, p.camera, 0)
	c.standsBy(eve)
	owner, machine := eve.owner(), standstill.Watch(t)
	lost.port.Store(uint32(owner.Media[0].Port()))
	eve.plays(p.microphone, 0)
	eve.plays(p.camera, 0)
	p.bob.plays(voice, 0)
	took := machine.Elapsed()
	t.Logf("she saw, heard and was heard again after %v", took)
	if took > 2*time.Second || eve.owner() != owner {
		t.Errorf("that is too late, or the room has moved to %s", eve.owner().Name)
	}
	keptTheirKeys(t, eve)
}

// Bug 4132.
func TestAStandbyStopsOnlyOnceItsDetoursHaveBeenLeft(t *testing.T) {
	c := startCall(t, 3)
	p, lost, heard := c.pair(), new(lostRoute), new(senders)
	eve := c.join("eve", heard.watch, lost.option)
	eve.watch(0, p.camera, 0)
	c.standsBy(eve)
	owner := eve.owner()
	lost.port.Store(uint32(owner.Media[0].Port()))
	way := func() *cluster.Process { return c.workerAt(*heard.media.Load()) }
	var standby *cluster.Process
	c.await(func() error {
		standby = way()
		if standby == owner {
			return errors.New("she has taken no detour")
		}
		return nil
	})
	c.check(standby.Drain())
	receive(t, standby.Exited())
	if way() == standby {
		t.Error("her media still went by the standby when that stopped")
	}
	eve.plays(p.camera, 0)
	keptTheirKeys(t, eve)
}
