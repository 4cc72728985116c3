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

// expectBill plays a call in which something happens to a viewer's room, and compares his summary with what he got.
func expectBill(c *call, percent int64, faults func(bob *person, camera *source)) {
	var received atomic.Int64
	ada, bob := c.join("ada"), c.join("bob", countReceived(&received))
	camera := ada.camera()
	bob.watch(0, camera, 0)
	faults(bob, camera)
	bob.plays(camera, 0)
	time.Sleep(4 * time.Second)
	ada.must(camera.SetMuted(true))
	time.Sleep(time.Second)
	s, err := bob.Summary(c.context())
	c.check(err)
	c.t.Logf("he got %d bytes, and is billed %d", received.Load(), s.GetUsage().GetDownlinkBytes())
	if miss := int64(s.GetUsage().GetDownlinkBytes()) - received.Load(); max(miss, -miss) > received.Load()*percent/100 || s.GetUsage().GetUplinkBytes() == 0 {
		c.t.Errorf("he got %d bytes, and his summary has {%v}", received.Load(), s.Usage)
	}
}

func TestASummaryHasTheBytesThatAViewerGotThroughADrainAndACrash(t *testing.T) {
	expectBill(startCall(t, 3), 1, func(bob *person, camera *source) {
		for _, fault := range []func(*cluster.Process) error{(*cluster.Process).Drain, (*cluster.Process).Kill} {
			bob.plays(camera, 0)
			time.Sleep(4 * time.Second)
			bob.handOff(fault)
		}
	})
}

// His client stops the old owner with a proof, before the successor's notice comes.
func TestASummaryHasTheBytesOfAWorkerThatHadNoStoreAndNoStandby(t *testing.T) {
	c := startCallIn(t, cluster.Config{Gateways: 1, Workers: 2, Isolate: []cluster.Role{cluster.Worker}})
	spare := c.Process("w2")
	c.check(spare.Kill())
	<-spare.Exited()
	expectBill(c, 5, func(bob *person, camera *source) {
		bob.plays(camera, 0)
		c.check(c.TraceLinks())
		c.check(bob.owner().Isolate(cluster.FromStore))
		time.Sleep(10 * time.Second)
		bob.handOff(func(*cluster.Process) error { return spare.Restart(c.context()) })
	})
}
