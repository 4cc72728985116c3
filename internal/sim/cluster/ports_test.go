package cluster

import (
	"net"
	"net/netip"
	"testing"
)

func TestAReservedPortIsOnlyItsOwners(t *testing.T) {
	for _, use := range []protocol{forTCP, forUDP} {
		owner := newPorts(0)
		run, err := owner.take(loopback, use, 3)
		if err != nil {
			t.Fatal(err)
		}
		for _, otherUse := range []protocol{forTCP, forUDP} {
			if newPorts(0).reserve([]netip.AddrPort{run[2]}, otherUse) == nil {
				t.Errorf("%s was reserved twice", run[2])
			}
		}
		if use == forTCP {
			listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(run[0]))
			if err != nil {
				t.Fatal(err)
			}
			_ = listener.Close()
		}
		owner.release()
	}
}
