package plane

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"github.com/lanternwork/lantern/internal/udp"
)

// floodedSocket always has some junk, which takes a millisecond to read.
type floodedSocket struct {
	stubSocket
	now  time.Duration
	junk []byte
}

func (s *floodedSocket) Receive() []udp.Datagram {
	s.now += time.Millisecond
	return slices.Repeat([]udp.Datagram{{Data: s.junk, From: netip.MustParseAddrPort("192.0.2.1:1")}}, udp.Batch-1)
}

func TestJunkDoesNotCountAsLoad(t *testing.T) {
	for _, junk := range [][]byte{slices.Repeat([]byte{0x80}, 1000), stun.MustBuild(stun.BindingRequest).Raw} {
		socket := &floodedSocket{now: time.Hour, junk: junk}
		plane := New(func() time.Duration { return socket.now }, nil, testKeys{})
		loop := addLoop(plane, socket)
		for range 3000 {
			loop.Pass()
		}
		if load := plane.Load(); load.Worked > 0 || load.ReceivedBytes > 0 || socket.now < time.Hour+3*time.Second {
			t.Errorf("after %v of junk, the load is %+v", socket.now-time.Hour, load)
		}
	}
}
