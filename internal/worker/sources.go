package worker

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
)

// mediaSources returns the addresses that media must be sent from. A client takes
// an answer only from the address that it checked (RFC 8445 section 7.2.5.2.1), and
// on a machine with several the kernel may pick another. A mapped address is its
// NAT's concern, and between several of one family only the route can choose.
func mediaSources(advertised []netip.Addr) (sources []netip.Addr, err error) {
	own, err := net.InterfaceAddrs()
	if err != nil {
		return nil, fmt.Errorf("list this machine's addresses: %w", err)
	}
	for _, ip := range advertised {
		rival := func(other netip.Addr) bool { return other != ip && other.Is4() == ip.Is4() }
		same := func(a net.Addr) bool { return a.(*net.IPNet).IP.Equal(ip.AsSlice()) }
		if !slices.ContainsFunc(advertised, rival) && slices.ContainsFunc(own, same) {
			sources = append(sources, ip)
		}
	}
	return sources, nil
}
