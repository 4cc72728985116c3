package share

import (
	"net/netip"
	"testing"

	sockets "github.com/shirou/gopsutil/v4/net"
)

func TestTrafficIsCountedWhereTheHostsAddressIs(t *testing.T) {
	interfaces := sockets.InterfaceStatList{
		{Name: "lo", Addrs: sockets.InterfaceAddrList{{Addr: "127.0.0.1/8"}}},
		{Name: "tun0", Addrs: sockets.InterfaceAddrList{{Addr: "fe80::1/64"}, {Addr: "10.0.0.2/16"}}},
	}
	for address, want := range map[string]string{"10.0.0.2": "tun0", "192.0.2.1": ""} {
		if got := interfaceOf(netip.MustParseAddr(address), interfaces); got != want {
			t.Errorf("%s is on %q, want %q", address, got, want)
		}
	}
}
