package e2e

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/token"
)

func TestAClientWhoseAddressChangesKeepsItsCall(t *testing.T) {
	c := startCall(t, 2)
	p := c.pair()
	for range 2 {
		c.check(p.ada.Rebind())
		c.check(p.bob.Rebind())
		p.flows()
	}
	p.bob.handOff(kill)
	c.check(p.bob.Rebind())
	p.flows()
	keptTheirKeys(t, p.ada, p.bob)
}

func TestIPv6(t *testing.T) {
	probe, err := net.ListenPacket("udp6", "[::1]:0")
	if err != nil {
		t.Skip("this machine has no IPv6 loopback")
	}
	_ = probe.Close()
	everything := []cluster.Role{cluster.Store, cluster.Gateway, cluster.Worker}
	c := startCallIn(t, cluster.Config{Gateways: 1, Workers: 3, Hosts: []cluster.Host{{IP: netip.IPv6Loopback(), Roles: everything}}})
	p := c.pair()
	p.bob.handOff(kill)
	p.flows()
	p.bob.handOff(drain)
	p.flows()
	if worker := p.bob.wire.current().worker; !worker.Addr().Is6() {
		t.Errorf("media went to %v", worker)
	}
}

// translated is a client's way to workers behind one-to-one NAT, which only their public address reaches.
type translated struct {
	client.Socket
	public, private netip.Addr
}

func (s translated) Send(datagrams [][]byte, to netip.AddrPort) {
	if to.Addr() == s.public {
		s.Socket.Send(datagrams, netip.AddrPortFrom(s.private, to.Port()))
	}
}

func TestWorkersBehindOneToOneNAT(t *testing.T) {
	public, private := netip.MustParseAddr("203.0.113.10"), netip.MustParseAddr("127.0.0.1")
	c := startCallIn(t, cluster.Config{
		Gateways: 1, Workers: 3, Args: map[cluster.Role][]string{cluster.Worker: {"--media-advertise", public.String()}},
	})
	p := c.pair(func(cfg *client.Config, _ *token.Claims) {
		listen, keyed := cfg.Listen, cfg.Trace.Keys
		cfg.Trace.Keys = func(keys client.Keys) {
			keys.Socket = keys.Socket.(translated).Socket
			keyed(keys)
		}
		cfg.Listen = func(receive client.Receiver) (client.Socket, error) {
			socket, err := listen(func(d []byte, from netip.AddrPort) { receive(d, netip.AddrPortFrom(public, from.Port())) })
			return translated{socket, public, private}, err
		}
	})
	p.bob.handOff(kill)
	p.flows()
	p.bob.handOff(drain)
	p.flows()
	keptTheirKeys(t, p.ada, p.bob)
}

func TestALoneClientWithoutUDPIsToldSo(t *testing.T) {
	c := startCall(t, 2)
	p, eve := c.pair(), c.invite("eve")
	eve.wire.filter(nil, dropping(func(datagram) bool { return true }))
	c.check(eve.Join(c.context()))
	if err := eve.WaitMedia(c.context()); !errors.Is(err, client.ErrUnreachable) {
		t.Errorf("got %v, want ErrUnreachable", err)
	}
	eve.must(eve.Subscribe(0, p.camera.ID(), 0))

	eve.wire.filter(nil, nil)
	eve.plays(p.camera, 0)
	c.check(eve.WaitMedia(c.context()))
	if eve.Stats().Reconnects > 0 {
		t.Error("eve's trouble moved the room")
	}
}

func TestAClientIsToldWhileATileIsPaused(t *testing.T) {
	c := startCall(t, 2)
	var paused atomic.Value
	p := c.pair(func(cfg *client.Config, _ *token.Claims) {
		cfg.OnPaused = func(tracks []uint32) { paused.Store(tracks) }
	})
	cameras := []*source{p.camera} // The least estimate has room for one of these.
	for slot := 1; slot < 4; slot++ {
		cameras = append(cameras, c.join(fmt.Sprint("guest", slot)).camera())
		p.bob.watch(slot, cameras[slot], 0)
	}
	isTold := func(some bool) {
		t.Helper()
		c.await(func() error {
			got, _ := paused.Load().([]uint32)
			if slices.ContainsFunc(cameras, func(s *source) bool { return slices.Contains(got, s.ID()) }) != some {
				return fmt.Errorf("tracks %v are paused", got)
			}
			return nil
		})
	}
	var packets atomic.Int32
	p.bob.wire.filter(dropping(func(d datagram) bool { return d.isRTP() && packets.Add(1)%4 != 0 }), nil)
	isTold(true)
	p.bob.handOff(drain)
	isTold(true)

	p.bob.wire.filter(nil, nil)
	isTold(false)
	for _, camera := range cameras {
		p.bob.plays(camera, 0)
	}
}
