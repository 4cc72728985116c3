package tcp

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"time"
)

// nextAddressAfter is how long one of a name's addresses has to itself, as in RFC 8305.
const nextAddressAfter = 100 * time.Millisecond

var systemNames = newNames(net.DefaultResolver.LookupNetIP)

// Dial connects one server to another, with small segments. A caller that gives up and tries
// again gets through however slow the name servers are, since a look-up outlives ctx and is remembered.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return systemNames.dial(ctx, network, address)
}

func (n *names) dial(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(address) // The dialer refuses a bad one.
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return Dialer().DialContext(ctx, network, address)
	}
	ips, err := n.resolve(ctx, host)
	if err != nil {
		return nil, err
	}
	return dialAny(ctx, network, ips, port)
}

// dialAny returns the first connection that any of the addresses gives.
func dialAny(ctx context.Context, network string, ips []netip.Addr, port string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conns, failures := make(chan net.Conn), make(chan error, len(ips))
	dial := func(ip netip.Addr) {
		conn, err := Dialer().DialContext(ctx, network, net.JoinHostPort(ip.Unmap().String(), port))
		if err != nil {
			failures <- err
			return
		}
		select {
		case conns <- conn:
		case <-ctx.Done():
			_ = conn.Close()
			failures <- ctx.Err()
		}
	}
	var first error
	for untried, failed := ips, 0; failed < len(ips); {
		var next <-chan time.Time
		if len(untried) > 0 {
			go dial(untried[0])
			untried, next = untried[1:], time.After(nextAddressAfter)
		}
		select {
		case conn := <-conns:
			return conn, nil
		case err := <-failures:
			first, failed = cmp.Or(first, err), failed+1
		case <-next:
		}
	}
	return nil, first
}
