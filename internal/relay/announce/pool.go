package announce

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// resolveInterval is how soon a relay is told of flows once its name leads to it.
const resolveInterval = time.Second

// Pool is some relays that stand behind the same addresses. Each is told of all the pool's flows.
type Pool struct {
	// Public is where clients reach the pool.
	Public []netip.AddrPort
	// Relays are HOST:PORT. A name stands for all of its addresses.
	Relays []string
}

// UnmarshalText reads IP:PORT,...=HOST:PORT,...
func (p *Pool) UnmarshalText(text []byte) error {
	public, relays, found := strings.Cut(string(text), "=")
	*p = (Pool{})
	if !found {
		return fmt.Errorf("%q must be the public address, '=', and each relay's --listen, as in 203.0.113.5:7890=10.0.0.1:7891,10.0.0.2:7891", text)
	}
	for address := range strings.SplitSeq(public, ",") {
		parsed, err := netip.ParseAddrPort(strings.TrimSpace(address))
		if err != nil || parsed.Port() == 0 {
			return fmt.Errorf("%q is not IP:PORT", address)
		}
		p.Public = append(p.Public, parsed)
	}
	for address := range strings.SplitSeq(relays, ",") {
		p.Relays = append(p.Relays, strings.TrimSpace(address))
		if newName(strings.TrimSpace(address)).port == 0 {
			return fmt.Errorf("%q is not HOST:PORT", address)
		}
	}
	return nil
}

// CheckReach refuses a relay whose IP version a worker's media socket does not have. Only [::] has both.
func (p *Pool) CheckReach(media netip.Addr) error {
	for _, relay := range p.Relays {
		address, err := netip.ParseAddrPort(relay)
		if err == nil && media != netip.IPv6Unspecified() && address.Addr().Unmap().Is4() != media.Unmap().Is4() {
			return fmt.Errorf("the relay %s cannot be reached from --media %v: give both the same IP version", relay, media)
		}
	}
	return nil
}

// name is one of a pool's Relays, and the addresses that it last led to.
type name struct {
	host      string
	port      uint16
	addresses atomic.Pointer[[]netip.AddrPort]
}

func newName(address string) *name {
	n := new(name)
	host, port, _ := net.SplitHostPort(address)
	if number, err := strconv.ParseUint(port, 10, 16); err == nil && host != "" {
		n.host, n.port = host, uint16(number)
	}
	n.addresses.Store(new([]netip.AddrPort))
	return n
}

// follow looks the name up until ctx ends. A failure leaves its last addresses, so that calls outlast the name servers.
func (n *name) follow(ctx context.Context, lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)) {
	for failing := false; ; {
		ips, err := lookUp(ctx, "ip", n.host)
		if err != nil && !failing && ctx.Err() == nil {
			slog.Warn("cannot look up the relays", "name", n.host, "error", err)
		}
		failing = err != nil
		if !failing {
			var addresses []netip.AddrPort
			for _, ip := range ips {
				addresses = append(addresses, netip.AddrPortFrom(ip.Unmap(), n.port))
			}
			n.addresses.Store(new(slices.Clip(addresses)))
		}
		select {
		case <-time.After(resolveInterval):
		case <-ctx.Done():
			return
		}
	}
}
