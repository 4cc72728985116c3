package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/sim/standstill"
	"github.com/lanternwork/lantern/token"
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
		p.wire.filter(nil, dropping(datagram.isSTUN))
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

func blockUDP(p *person) {
	everything := dropping(func(datagram) bool { return true })
	p.wire.filter(everything, everything)
}

func TestAClientWithoutUDPTurnsToARelaysTCPPort(t *testing.T) {
	c := startCallIn(t, cluster.Config{Gateways: 1, Workers: 2, Relays: 1})
	p, eve := c.pair(), c.invite("eve")
	if direct := p.bob.owner().Media[0]; p.bob.wire.current().worker != direct {
		t.Errorf("with UDP, bob sends to %v and not to %v", p.bob.wire.current().worker, direct)
	}
	blockUDP(eve)
	blockUDP(p.ada)
	c.check(eve.Join(c.context()))
	eve.watch(0, p.camera, 0)
	p.flows()

	reconnects := func() uint64 { return p.ada.Stats().Reconnects + eve.Stats().Reconnects }
	before := reconnects()
	c.revive(p.bob.handOff(kill))
	eve.playsFrames(p.camera, 0, 5)
	if reconnects() != before {
		t.Error("a worker's crash cost a TCP connection")
	}
	eve.must(eve.Leave())
	c.check(c.Process("r1").Kill())
	c.revive(c.Process("r1"))
	p.flows()
	keptTheirKeys(t, p.bob)
}

func TestASilentWorkerSendsNobodyToARelay(t *testing.T) {
	c := startCallIn(t, cluster.Config{Gateways: 1, Workers: 1, Relays: 1})
	p := c.pair()
	c.check(c.Process("w1").Pause())
	time.Sleep(2500 * time.Millisecond) // Longer than a client without UDP waits.
	c.check(c.Process("w1").Resume())
	p.bob.playsFrames(p.camera, 0, 30)
	keptTheirKeys(t, p.ada, p.bob)
}

func TestAnOwnerDiesInTheHandshakeOfARelayedClient(t *testing.T) {
	c := startRelayedCall(t)
	p, eve := c.pair(), c.invite("eve")
	owner := p.bob.owner()
	eve.wire.filter(dropping(datagram.isDTLS), nil)
	c.check(eve.Join(c.context()))
	c.check(owner.Kill())
	receive(t, owner.Exited())
	eve.wire.filter(nil, nil)
	eve.watch(0, p.camera, 0)
}

func TestAReplayedCheckTakesNoMediaFromARelayedClient(t *testing.T) {
	c := startRelayedCall(t)
	p := c.pair()
	sent := p.bob.wire.current().sent
	check := sent[slices.IndexFunc(sent, datagram.isCheck)]
	var answers, others atomic.Int32
	elsewhere, err := client.ListenUDP(func(d []byte, _ netip.AddrPort) {
		if datagram(d).isSTUN() {
			answers.Add(1)
		} else {
			others.Add(1)
		}
	})
	c.check(err)
	defer elsewhere.Close()
	p.bob.wire.filter(nil, dropping(func(d datagram) bool { return !d.isSTUN() }))
	c.await(func() error {
		elsewhere.Send([][]byte{check}, c.Process("r1").Media[0])
		if answers.Load() < 150 {
			return fmt.Errorf("%d replays were answered", answers.Load())
		}
		return nil
	})
	if others.Load() > 0 {
		t.Errorf("%d of bob's packets went to the other address", others.Load())
	}
	p.bob.wire.filter(nil, nil)
	c.check(p.bob.Rebind())
	p.flows()
	keptTheirKeys(t, p.ada, p.bob)
}

// A player may send nothing for seconds, and one that sends only feedback sends nothing once its media has stopped.
func TestAViewerThatSendsNothingOutlastsItsRelay(t *testing.T) {
	c := startRelayedCall(t)
	p := c.pair()
	relays := c.Processes(cluster.Relay)
	for i, relay := range relays {
		other := relays[1-i]
		c.check(other.Drain())
		p.flows()
		p.bob.wire.filter(nil, dropping(func(datagram) bool { return true }))
		c.revive(other)
		c.check(relay.Kill())
		receive(t, relay.Exited())
		p.bob.playsFrames(p.microphone, 0, 10)
		p.bob.wire.filter(nil, nil)
		c.revive(relay)
	}
	p.flows()
	keptTheirKeys(t, p.ada, p.bob)
}

func TestAViewerThatSendsNothingOutlastsItsRelaysMachine(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux shares a port between relays")
	}
	for _, withWorker := range []bool{false, true} {
		t.Run(fmt.Sprint("with its worker ", withWorker), func(t *testing.T) {
			c := startCallIn(t, cluster.Config{Gateways: 1, Workers: 2, Relays: 2, RelayOnly: true, RelaysApart: true})
			relay, other := c.Process("r1"), c.Process("r2")
			c.check(other.Drain())
			receive(t, other.Exited())
			p := c.pair(func(cfg *client.Config, _ *token.Claims) { cfg.UDPOnly = true })
			// The other relay then hears of bob only from his worker.
			p.bob.wire.filter(nil, dropping(func(datagram) bool { return true }))
			c.revive(other)
			c.check(relay.Kill())
			if withWorker {
				c.check(p.bob.owner().Kill())
			}
			receive(t, relay.Exited())
			killed, machine, before := time.Now(), standstill.Watch(t), p.bob.framesPlayed()
			c.awaitWithin(recovery, func() error {
				if p.bob.framesPlayed() < before+10 {
					return errors.New("bob is dark")
				}
				return nil
			})
			if took := time.Since(killed); took > 2*time.Second && len(longStops(machine)) == 0 {
				t.Errorf("bob was dark for %v", took)
			}
			keptTheirKeys(t, p.ada, p.bob)
		})
	}
}

// The frozen relay has copies of the crashed one's sockets, which keep their share of the port.
func TestARelayThatStartsBesideAFrozenOneGetsTheWholePort(t *testing.T) {
	c := startRelayedCall(t)
	frozen, crashed := c.Process("r1"), c.Process("r2")
	c.await(func() error {
		log, err := os.ReadFile(frozen.Log())
		if err == nil && !bytes.Contains(log, []byte("watching a relay")) {
			return errors.New("r1 does not watch r2")
		}
		return err
	})
	frozen.AllowCrash()
	c.check(frozen.Pause())
	c.check(crashed.Kill())
	receive(t, crashed.Exited())
	c.revive(crashed)
	receive(t, frozen.Exited())
	p := c.pair()
	for i := range 6 {
		eve := c.invite(fmt.Sprint("eve", i))
		c.check(eve.Join(c.context()))
		eve.watch(0, p.camera, 0)
		keptTheirKeys(t, eve)
	}
}
