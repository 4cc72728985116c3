package cluster

import (
	"context"
	"net"
	"net/netip"
	"os/exec"
	"slices"
	"sync"
	"testing"
)

func TestReservedPortsAreOnlyTheirOwners(t *testing.T) {
	owner := newPorts(0)
	defer owner.release()
	run, err := owner.take(loopback, 2*blockSize+1)
	if err != nil {
		t.Fatal(err)
	}
	for block := range slices.Chunk(run, blockSize) {
		if newPorts(0).reserve(block) == nil {
			t.Errorf("the block at %s was reserved twice", block[0])
		}
	}
}

func TestAReservedPortCanBeBoundAtOnceWhateverElseGoesOn(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	var forks, clusters sync.WaitGroup
	for range 4 {
		forks.Go(func() {
			for ctx.Err() == nil {
				_ = exec.CommandContext(ctx, "true").Run()
			}
		})
		clusters.Go(func() {
			// The locks are kept to the end, since this test's own sockets do leak into children.
			owner := newPorts(0)
			t.Cleanup(owner.release)
			for range 50 {
				run, err := owner.take(loopback, 4)
				if err != nil {
					t.Error(err)
				}
				for _, address := range run {
					bind(t, address)
				}
			}
		})
	}
	clusters.Wait()
	stop()
	forks.Wait()
}

func bind(t *testing.T, address netip.AddrPort) {
	if listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address)); err != nil {
		t.Error(err)
	} else {
		_ = listener.Close()
	}
	if socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address)); err != nil {
		t.Error(err)
	} else {
		_ = socket.Close()
	}
}
