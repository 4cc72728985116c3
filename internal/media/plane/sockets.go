package plane

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"sync"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/udp"
)

// Port describes the worker's UDP port for media.
type Port struct {
	// Bind takes a free port if its own is 0.
	Bind  netip.AddrPort
	Loops int
	// Clients are told Advertise, or else Bind's own address.
	Advertise []netip.Addr
}

// Public returns the addresses that clients are told, or why no machine could serve this port.
func (p Port) Public() ([]netip.Addr, error) {
	if p.Loops < 1 || p.Loops > maxLoops {
		return nil, fmt.Errorf("--loops must be from 1 to %d", maxLoops)
	}
	return publicAddresses(p.Bind.Addr(), p.Advertise)
}

// maxLoops is more than any machine has cores. Each takes a socket and a megabyte.
const maxLoops = 4096

// Addresses returns where clients reach the worker.
func (p *Plane) Addresses() []string { return p.addresses }

// Serve has the loops read some sockets, which clients reach at some addresses.
func (p *Plane) Serve(addresses []string, sockets ...Receiver) {
	p.addresses = addresses
	for _, s := range sockets {
		p.inlets = append(p.inlets, &inlet{socket: s})
	}
}

// Listen binds the port, and runs the loops until ctx ends.
func (p *Plane) Listen(ctx context.Context, port Port, background *sync.WaitGroup) error {
	public, err := port.Public()
	if err != nil {
		return err
	}
	sockets, receiving, err := udp.ListenShared(port.Bind, port.Loops)
	if err != nil {
		return fmt.Errorf("media port %d: %w", port.Bind.Port(), err)
	}
	if err := sockets[0].CheckBuffers(); err != nil {
		slog.Warn("a short stall will lose media packets", "because", err)
	}
	var addresses []string
	for _, ip := range public {
		addresses = append(addresses, netip.AddrPortFrom(ip, sockets[0].Addr().Port()).String())
	}
	for i, s := range sockets {
		p.AddLoop(s)
		if i < receiving {
			p.Serve(addresses, s)
		}
	}
	p.impairment.queueDrops = udp.QueueDrops
	p.sendNow = func(to udp.Path, datagram []byte) { _ = sockets[0].SendNow(to, datagram) } // It is lost, as on any network.
	actor.ReserveProcs(port.Loops)
	background.Go(func() {
		var loops sync.WaitGroup
		for _, l := range p.loops {
			loops.Go(func() { l.run(ctx) })
		}
		if p.relays != nil {
			send := func(to netip.AddrPort, datagram []byte) { p.sendNow(udp.Path{Remote: to}, datagram) }
			loops.Go(func() { p.relays.Run(ctx, send) })
		}
		loops.Wait()
		p.closeDetours()
		for _, s := range sockets {
			_ = s.Close()
		}
	})
	return nil
}

// publicAddresses returns the addresses that clients are told. It refuses any
// that a socket bound to the given address could never hear from.
func publicAddresses(bound netip.Addr, advertised []netip.Addr) ([]netip.Addr, error) {
	bound = bound.Unmap()
	if len(advertised) == 0 {
		if bound.IsUnspecified() {
			return nil, fmt.Errorf("clients cannot send to %s: bind one address, or give --media-advertise", bound)
		}
		return []netip.Addr{bound}, nil
	}
	for _, ip := range advertised {
		if ip.Unmap().Is4() != bound.Is4() && bound != netip.IPv6Unspecified() {
			return nil, fmt.Errorf("--media-advertise has %s, but --media binds only %s, of the other IP version: bind [::] to serve both", ip, bound)
		}
	}
	return advertised, nil
}
