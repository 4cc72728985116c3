package cluster

import (
	"net"
	"slices"
	"testing"
)

func TestReservedPortsAreOnlyTheirOwners(t *testing.T) {
	for use, n := range map[purpose]int{forServer: blockSize, forMedia: 2*blockSize + 1} {
		owner := newPorts(0)
		run, err := owner.take(loopback, use, n)
		if err != nil {
			t.Fatal(err)
		}
		for block := range slices.Chunk(run, blockSize) {
			for _, otherUse := range []purpose{forServer, forMedia} {
				if block[0].Port()%blockSize != 0 || newPorts(0).reserve(block[:1], otherUse) == nil {
					t.Errorf("the block at %s can be reserved twice", block[0])
				}
			}
		}
		for i, address := range run {
			if use == forServer {
				listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
				if err != nil {
					t.Fatal(err)
				}
				_ = listener.Close()
			}
			if use == forMedia || i > 0 {
				socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
				if err != nil {
					t.Fatal(err)
				}
				_ = socket.Close()
			}
		}
		owner.release()
	}
}
