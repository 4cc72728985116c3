package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// isTold waits until p has been told of somebody's quality.
func (p *person) isTold(of *person, want client.Quality) {
	p.t.Helper()
	p.call.awaitWithin(20*time.Second, func() error {
		if got := p.Quality(of.Session().Participant); got != want {
			return fmt.Errorf("%s is told that %s is %s, want %s", p.name, of.name, got, want)
		}
		return nil
	})
}

func TestTheQualityOfSomebodyWhoNeitherSendsNorReceivesIsMeasured(t *testing.T) {
	c := startCall(t, 1)
	everything := dropping(func(datagram) bool { return true })
	ada, far, deaf, cut, blocked := c.join("ada"), c.join("far"), c.join("deaf"), c.join("cut"), c.invite("blocked")
	blocked.wire.filter(nil, everything)
	c.check(blocked.Join(c.context()))
	ada.isTold(cut, client.QualityGood)
	if got := ada.Quality(blocked.Session().Participant); got == client.QualityGood {
		t.Errorf("somebody who never had media is %s", got)
	}
	far.wire.filter(func(_ datagram, pass func()) { time.AfterFunc(1200*time.Millisecond, pass) }, nil)
	deaf.wire.filter(everything, nil)
	cut.wire.filter(everything, everything)

	ada.isTold(far, client.QualityPoor)
	if person := c.mustManage("GET", "/participants/far", ""); !strings.Contains(strings.ReplaceAll(person, " ", ""), `"round_trip_ms":1`) {
		t.Errorf("at a round trip of 1.2 s the admin API says %s", person)
	}
	ada.isTold(deaf, client.QualityPoor)
	ada.isTold(cut, client.QualityAway)
	ada.isTold(blocked, client.QualityAway)
	cut.wire.filter(nil, nil)
	ada.isTold(cut, client.QualityGood)
}

func TestSomebodyWhoStopsWritingIsNotAway(t *testing.T) {
	c := startCall(t, 1)
	ada, bob := c.join("ada"), c.join("bob")
	microphone, published := ada.Publish(client.TrackConfig{Source: signalpb.Source_SOURCE_MICROPHONE})
	ada.must(published)
	for range 150 {
		c.check(microphone.Write(client.Sample{Data: []byte{0xf8, 0, 0}}))
		time.Sleep(20 * time.Millisecond)
	}
	for range 50 {
		time.Sleep(100 * time.Millisecond)
		if bob.Quality(ada.Session().Participant) == client.QualityAway {
			t.Fatal("her pause is shown as away")
		}
	}
}

func TestALeaveThatCannotWaitTakesEffect(t *testing.T) {
	for name, fault := range map[string]func(*call, pair) (end func()){
		"in a handoff": func(c *call, p pair) func() {
			c.check(p.ada.owner().Pause())
			return func() {}
		},
		"in an outage that ends in a crash": func(c *call, p pair) func() {
			for _, node := range c.Processes(cluster.Store) {
				c.check(node.Pause())
			}
			time.Sleep(2 * time.Second)
			return func() {
				c.check(p.ada.owner().Kill())
				for _, node := range c.Processes(cluster.Store) {
					c.check(node.Resume())
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCall(t, 2)
			p := c.pair()
			id, end := p.ada.Session().Participant, fault(c, p)
			p.ada.Leave()
			p.ada.Close()
			end()
			c.awaitWithin(20*time.Second, func() error {
				if slices.ContainsFunc(p.bob.Roster().Participants, func(who *signalpb.Participant) bool { return who.Id == id }) {
					return errors.New("ada is still in the roster")
				}
				return nil
			})
			p.bob.sees("her leave", func(e *signalpb.Event) bool { return e.GetLeft().GetReason() == signalpb.Leave_REASON_LEFT })
		})
	}
}

func TestAGatewayThatWasCutOffFinishesALeave(t *testing.T) {
	c := startCallIn(t, cluster.Config{Gateways: 2, Workers: 2, Isolate: []cluster.Role{cluster.Worker, cluster.Gateway}})
	cut, other := c.Process("g1"), c.Process("g2")
	through := func(gateway *cluster.Process) option {
		return func(cfg *client.Config, _ *token.Claims) { cfg.Gateways = []string{gateway.SignalURL()} }
	}
	ada, bob := c.join("ada", through(cut)), c.join("bob", through(other))
	owner := ada.owner()
	c.check(c.IsolateTogether(owner, cut))
	ada.Leave()
	ada.Close()
	time.Sleep(6 * time.Second) // The gateway sends away whomever it cannot serve.
	cut.Heal()
	owner.Heal()
	bob.sees("her leave", func(e *signalpb.Event) bool { return e.GetLeft().GetReason() == signalpb.Leave_REASON_LEFT })
}
