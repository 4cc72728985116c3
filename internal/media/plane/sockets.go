package plane

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"sync"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/udp"
)

// Ports describes the loops' sockets.
type Ports struct {
	// Loop i binds First's port plus i, or a free one if that is 0.
	First netip.AddrPort
	Loops int
	// Clients are told Advertise, or else First's own address.
	Advertise []netip.Addr
}

// Public returns the addresses that clients are told, or why no machine could serve these ports.
func (p Ports) Public() ([]netip.Addr, error) {
	if p.Loops < 1 || int(p.First.Port())+p.Loops > 1<<16 {
		return nil, errors.New("--loops must be at least 1, and the loops' ports must end below 65536")
	}
	return publicAddresses(p.First.Addr(), p.Advertise)
}

// Addresses returns where clients reach the first loop.
func (p *Plane) Addresses() []string { return p.loops[0].addresses }

// Listen binds a socket for each loop, and runs the loops until ctx ends.
func (p *Plane) Listen(ctx context.Context, ports Ports, background *sync.WaitGroup) error {
	public, err := ports.Public()
	if err != nil {
		return err
	}
	actor.ReserveProcs(ports.Loops)
	// Each loop reads the list of all, so none runs until that is complete.
	built := make(chan struct{})
	defer close(built)
	for i := range ports.Loops {
		port := ports.First.Port()
		if port != 0 {
			port += uint16(i)
		}
		socket, err := udp.Listen(netip.AddrPortFrom(ports.First.Addr(), port))
		if err != nil {
			return fmt.Errorf("media port %d: %w", port, err)
		}
		if err := socket.CheckBuffers(); err != nil && i == 0 {
			slog.Warn("a short stall will lose media packets", "because", err)
		}
		var addresses []string
		for _, ip := range public {
			addresses = append(addresses, netip.AddrPortFrom(ip, socket.Addr().Port()).String())
		}
		l := p.AddLoop(socket, addresses)
		background.Go(func() {
			<-built
			l.run(ctx)
			_ = socket.Close()
		})
	}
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
