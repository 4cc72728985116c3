package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/internal/sim/standstill"
	"github.com/lanternwork/lantern/token"
)

// Ada never hears of the new owner, so she goes on sending to the zombie, which has something to forward.
func TestAZombieStopsWithinASecondOfAMove(t *testing.T) {
	const stunIndication = 0x11
	for name, lost := range map[string]func(datagram) bool{
		"told by a Go client":                 func(datagram) bool { return false },
		"left without a word, as by browsers": func(d datagram) bool { return d[0] == 0 && d[1] == stunIndication },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCallIn(t, cluster.Config{Gateways: 1, Workers: 2, Isolate: []cluster.Role{cluster.Worker}})
			signalling, err := c.NewBalancer()
			c.check(err)
			ada := c.join("ada", withoutStandby, func(cfg *client.Config, _ *token.Claims) { cfg.Gateways = []string{signalling.URL()} })
			bob := c.join("bob")
			bob.wire.filter(nil, dropping(lost))
			bob.plays(ada.microphone(), 0)
			c.check(c.TraceLinks())
			signalling.Cut()
			zombie := bob.wire.current().worker.String()
			machine := standstill.Watch(t)
			bob.handOff(func(p *cluster.Process) error { return p.Isolate(scenario.FromServers) })

			arrived := func() int {
				bob.wire.mu.Lock()
				defer bob.wire.mu.Unlock()
				return len(slices.DeleteFunc(slices.Clone(bob.wire.senders), func(from string) bool { return from != zombie }))
			}
			time.Sleep(time.Second)
			time.Sleep(machine.Total())
			before := arrived()
			time.Sleep(time.Second)
			if arrived() > before {
				t.Errorf("the zombie sent %d more datagrams in the second second", arrived()-before)
			}
		})
	}
}

func TestAudioThatIsSentAgainAfterACrashIsNotPlayed(t *testing.T) {
	c := startCall(t, 2)
	ada, bob := c.join("ada"), c.join("bob")
	microphone := ada.microphone()
	for range 4 {
		bob.playsFrames(microphone, 0, 50)
	}
	var recorded []datagram
	ada.handOff(func(owner *cluster.Process) error {
		ada.wire.filter(nil, dropping(datagram.isRTP))
		recorded = slices.DeleteFunc(slices.Clone(ada.wire.current().sent), func(d datagram) bool { return !d.isRTP() })
		time.Sleep(audioInterval) // The last of them arrives.
		return owner.Kill()
	})
	time.Sleep(100 * time.Millisecond)
	socket := ada.wire.current()
	for _, d := range recorded {
		socket.Socket.Send([][]byte{d}, socket.worker)
		time.Sleep(audioInterval / 2)
	}
	epoch := bob.Session().Epoch
	bob.mu.Lock()
	again := bob.played[view{microphone.ID(), 0, epoch}]
	bob.mu.Unlock()
	if again > 0 {
		t.Errorf("%d of %d frames were played again", again, len(recorded))
	}
	ada.wire.filter(nil, nil)
	bob.plays(microphone, 0)
}
