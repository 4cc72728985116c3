package e2e

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/sim/standstill"
)

// startRelayedCall has two relays on one port, and no other way to the workers.
func startRelayedCall(t *testing.T) *call {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux shares a port between relays")
	}
	return startCallIn(t, cluster.Config{Gateways: 1, Workers: 2, Relays: 2, RelayOnly: true})
}

// stopChecking makes people like ffmpeg and GStreamer, which send no check once they are connected.
func stopChecking(people ...*person) {
	for _, p := range people {
		p.wire.filter(nil, dropping(func(d datagram) bool { return d[0] < 4 }))
	}
}

func TestClientsThatSendNoChecksFollowARelayThroughEveryCrash(t *testing.T) {
	c := startRelayedCall(t)
	p := c.pair()
	stopChecking(p.ada, p.bob)
	c.revive(p.bob.handOff(kill))
	p.flows()
	zombie := p.bob.handOff(pause)
	p.flows()
	c.check(zombie.Resume())
	// At the end, no relay is left that has seen a check.
	for _, relay := range c.Processes(cluster.Relay) {
		c.check(relay.Kill())
		receive(t, relay.Exited())
		p.flows()
		c.revive(relay)
	}
	c.revive(p.bob.handOff(kill))
	p.flows()
	keptTheirKeys(t, p.ada, p.bob)
}

func TestBehindARelayNeitherADrainNorItsUpgradeLosesAnything(t *testing.T) {
	c := startRelayedCall(t)
	p := c.pair()
	stopChecking(p.ada, p.bob)
	p.bob.playsFrames(p.camera, 0, 30)
	record := func() string {
		skips, repairs := p.bob.tally()
		_, keyframes := p.camera.counts()
		return fmt.Sprintf("%d skips, %d repairs and %d keyframes", skips, repairs, keyframes)
	}
	machine, before := standstill.Watch(t), record()
	for _, relay := range c.Processes(cluster.Relay) {
		c.revive(p.bob.handOff(drain))
		c.check(relay.Drain())
		c.revive(relay)
		p.flows()
	}
	if after := record(); after != before && framesExcused(machine, frameInterval) == 0 {
		t.Errorf("%s became %s", before, after)
	}
	keptTheirKeys(t, p.ada, p.bob)
}

func TestRelaysNeedNeitherTheStoreNorAGateway(t *testing.T) {
	c := startRelayedCall(t)
	p := c.pair()
	stopChecking(p.ada, p.bob)
	for _, name := range []string{"s1", "g1", "r1", "r2"} {
		c.check(c.Process(name).Kill())
		receive(t, c.Process(name).Exited())
	}
	c.revive(c.Process("r1"))
	p.flows()
	keptTheirKeys(t, p.ada, p.bob)
}
