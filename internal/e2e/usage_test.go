package e2e

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/token"
)

// countReceived has a client add up the SRTP and SRTCP that reach its socket (RFC 7983).
func countReceived(bytes *atomic.Int64) func(*client.Config, *token.Claims) {
	return func(cfg *client.Config, _ *token.Claims) {
		listen := cfg.Listen
		if listen == nil {
			listen = client.ListenUDP
		}
		cfg.Listen = func(receive client.Receiver) (client.Socket, error) {
			return listen(func(datagram []byte, from netip.AddrPort) {
				if len(datagram) > 0 && datagram[0]>>6 == 2 {
					bytes.Add(int64(len(datagram)))
				}
				receive(datagram, from)
			})
		}
	}
}

func TestASummaryHasTheBytesThatAViewerGotThroughADrainAndACrash(t *testing.T) {
	c := startCall(t, 3)
	var received atomic.Int64
	ada, bob := c.join("ada"), c.join("bob", countReceived(&received))
	camera := ada.camera()
	bob.watch(0, camera, 0)
	for _, fault := range []func(*cluster.Process) error{(*cluster.Process).Drain, (*cluster.Process).Kill} {
		bob.plays(camera, 0)
		time.Sleep(4 * time.Second)
		bob.handOff(fault)
	}
	bob.plays(camera, 0)
	time.Sleep(4 * time.Second)
	ada.must(camera.SetMuted(true))
	time.Sleep(time.Second)
	s, err := bob.Summary(c.context())
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("he got %d bytes, and is billed %d", received.Load(), s.GetUsage().GetDownlinkBytes())
	if miss := int64(s.GetUsage().GetDownlinkBytes()) - received.Load(); max(miss, -miss) > received.Load()/100 || s.GetUsage().GetUplinkBytes() == 0 {
		t.Errorf("he got %d bytes, and his summary has {%v}", received.Load(), s.Usage)
	}
}
