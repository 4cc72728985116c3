//go:build faults

package livekit

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/internal/sim/standstill"
)

// The promised bounds.
const crashBound, drainBound = 2 * time.Second, 200 * time.Millisecond

var (
	relayed = cluster.Config{Gateways: 2, Workers: 2, Relays: 2}
	direct  = cluster.Config{Gateways: 2, Workers: 2}

	kill, pause, drain = (*cluster.Process).Kill, (*cluster.Process).Pause, (*cluster.Process).Drain
)

// gaps has the longest times without sound and without a picture, in either direction.
type gaps struct{ sound, picture time.Duration }

func (g gaps) longest() time.Duration { return max(g.sound, g.picture) }
func (g gaps) String() string {
	return fmt.Sprintf("%d ms of sound and %d of picture", g.sound.Milliseconds(), g.picture.Milliseconds())
}

func gapsBetween(a, b *person, from time.Time) gaps { return gapsLess(nil, a, b, from) }

// gapsLess leaves out the time that the machine took.
func gapsLess(stalls standstill.Spans, a, b *person, from time.Time) gaps {
	longest := func(medium string) time.Duration {
		return max(a.longestGap(from, medium+b.identity, stalls), b.longestGap(from, medium+a.identity, stalls))
	}
	return gaps{longest("sound "), longest("picture ")}
}

// suffer has the room's owner fail and come back, and returns what that cost.
func (s *studio) suffer(g *guest, fault func(*cluster.Process) error) gaps {
	s.Helper()
	from := time.Now()
	owner := s.handOff(fault)
	s.flows(g)
	if _, paused := owner.PID(); paused && owner.Resume() == nil {
		s.flows(g)
	}
	lost := gapsBetween(&g.person, &s.host.person, from)
	_ = owner.Kill() // Only one that was paused is still there.
	s.revive(owner)
	return lost
}

// count has a guest and the host send each other rising numbers. The function that it
// returns stops them, and checks that each number has arrived once and in order.
func (s *studio) count(g *guest) (check func()) {
	from, stop, sent := time.Now(), make(chan struct{}), make(chan int, 1)
	go func() {
		for n := 0; ; n++ {
			select {
			case <-time.After(50 * time.Millisecond):
				g.do("send", n)
				s.host.SendMessage(0, "note", fmt.Append(nil, n))
			case <-stop:
				sent <- n
				return
			case <-s.Context().Done():
				return
			}
		}
	}()
	return func() {
		s.Helper()
		close(stop)
		count := <-sent
		g.counts(from, count, "data host note")
		s.host.counts(from, count, "data "+g.identity+" note")
	}
}

// counts checks that the numbers below a count arrive once and in order.
func (p *person) counts(from time.Time, count int, words string) {
	p.Helper()
	p.sees(from, 1, fmt.Sprint(words, " ", count-1))
	for i, l := range p.since(from, words) {
		if l.text != fmt.Sprint(i) {
			p.Fatalf("%s got message %s in the place of %d", p.identity, l.text, i)
		}
	}
}

// losses returns how many packets a guest and the host have missed so far.
func (s *studio) losses(g *guest) int {
	s.Helper()
	from := g.do("losses")
	g.sees(from, 1, "lost")
	lost, err := strconv.Atoi(g.since(from, "lost")[0].text)
	s.check(err)
	return lost + int(s.host.missing.Load())
}

func (s *studio) stayed(g *guest) {
	s.Helper()
	if left := s.host.all("left " + g.identity); left != nil {
		s.Errorf("%s has left on the way: %v", g.identity, left)
	}
}

// total adds a metric up over its labels and some processes.
func (s *studio) total(metric string, processes ...*cluster.Process) (sum float64) {
	for _, p := range processes {
		response, err := http.Get("http://" + p.Ops.String() + "/metrics")
		s.check(err)
		text, err := io.ReadAll(response.Body)
		s.check(errors.Join(err, response.Body.Close()))
		for l := range strings.Lines(string(text)) {
			if words := strings.Fields(l); strings.HasPrefix(l, metric) {
				value, _ := strconv.ParseFloat(words[len(words)-1], 64)
				sum += value
			}
		}
	}
	return sum
}

// busiest returns the process of a role in which a metric is highest, after its growth over a moment if it is a total.
func (s *studio) busiest(role cluster.Role, metric string) *cluster.Process {
	values := map[*cluster.Process]float64{}
	add := func(sign float64) {
		for _, p := range s.cluster.Processes(role) {
			values[p] += sign * s.total(metric, p)
		}
	}
	if strings.HasSuffix(metric, "_total") {
		add(-1)
		time.Sleep(200 * time.Millisecond)
	}
	add(1)
	return slices.MaxFunc(s.cluster.Processes(role), func(a, b *cluster.Process) int { return cmp.Compare(values[a], values[b]) })
}

// serving returns the process of a role that the guests depend on.
func (s *studio) serving(role cluster.Role) *cluster.Process {
	switch role {
	case cluster.Gateway:
		return s.busiest(role, "lantern_gateway_livekit_calls")
	case cluster.Relay:
		return s.busiest(role, "lantern_relay_packets_total")
	default:
		return s.cluster.Process(s.host.Session().Worker)
	}
}

func TestACallSurvivesItsWorkers(t *testing.T) {
	each(t, defaults, func(t *testing.T, kind sdk) {
		s := newStudio(t, relayed)
		ada := s.invite(kind, "ada")
		counted := s.count(ada)
		// Pictures are timed as they are shown, so their gaps also hold the stalls of a client's codecs on a busy machine.
		// So the middle drain is held to the bound with its pictures, and every drain with its sound, and by losing no packet.
		var drains []time.Duration
		for range 5 {
			machine, before, from := standstill.Watch(t), s.losses(ada), time.Now()
			raw := s.suffer(ada, drain)
			lost, dropped := gapsLess(machine.Cores(), &ada.person, &s.host.person, from), s.losses(ada)-before
			cost := fmt.Sprintf("a drain cost %v, and %d packets; without the machine's time, %v", raw, dropped, lost)
			if lost.longest() >= crashBound || dropped > 0 && machine.Longest() < drainBound {
				t.Errorf("%s", cost)
			} else if lost.sound >= drainBound {
				machine.MissedBy(lost.sound-drainBound, cost)
			}
			drains = append(drains, lost.longest())
		}
		slices.Sort(drains)
		if drains[len(drains)/2] >= drainBound {
			t.Errorf("the drains cost %v", drains)
		}
		for what, fault := range map[string]func(*cluster.Process) error{"kill": kill, "pause": pause} {
			s.rest()
			lost := s.suffer(ada, fault)
			t.Logf("a %s cost %v", what, lost)
			if lost.longest() >= crashBound {
				t.Errorf("that is over %v", crashBound)
			}
		}
		counted()
		s.stayed(ada)
		if ada.all("reconnecting") != nil || ada.all("unsubscribed") != nil {
			t.Error("the app has noticed a handoff")
		}
	})
}

func TestACallSurvivesItsGatewaysAndRelays(t *testing.T) {
	each(t, defaults, func(t *testing.T, kind sdk) {
		s := newStudio(t, relayed)
		ada := s.inviteByProxy(kind)
		counted := s.count(ada)
		for _, relay := range s.cluster.Processes(cluster.Relay) {
			s.check(relay.Kill())
			s.flows(ada)
			s.revive(relay)
		}
		ada.sees(ada.do("attribute", "glad"), 1, "attribute ada glad")
		lose := func(fault func(*cluster.Process) error) {
			gateway, from := s.serving(cluster.Gateway), time.Now()
			s.check(fault(gateway))
			ada.sees(from, 1, "reconnected")
			s.flows(ada)
			s.revive(gateway)
			time.Sleep(cluster.CheckEvery) // For the balancer to notice.
		}
		lose(drain)
		if kind == golang { // After a crash it cannot say which packets it has had.
			counted()
			counted = func() {}
		}
		lose(kill)
		counted()
		s.exchanges(ada)
		s.invite(golang, "bob")
		ada.receives("bob")
		s.stayed(ada)
		if ada.all("unsubscribed") != nil || s.host.all("unpublished") != nil {
			t.Error("a track has not lasted")
		}
		if who, _ := s.host.find("ada", camera); who.GetAttributes()["mood"] != "glad" {
			t.Errorf("she has come back without her attribute: %v", who)
		}
	})
}

// Each crash moves every slot's indexes on, whether it is in use or not, until no receiver could follow it on the same SSRC.
func TestSlotsStayUsableThroughManyCrashes(t *testing.T) {
	each(t, defaults, func(t *testing.T, kind sdk) {
		s := newStudio(t, relayed)
		ada := s.invite(kind, "ada")
		for range 8 {
			s.rest()
			if lost := s.suffer(ada, kill); lost.longest() >= crashBound {
				t.Errorf("a kill cost %v", lost)
			}
		}
		s.invite(golang, "bob")
		ada.receives("bob")
		s.flows(ada)
		s.stayed(ada)
	})
}

func TestWithoutARelayAClientResumes(t *testing.T) {
	each(t, defaults, func(t *testing.T, kind sdk) {
		s := newStudio(t, direct)
		ada := s.invite(kind, "ada")
		s.exchanges(ada) // livekit-client itself drops its very first message if that is sent during a resume.
		counted := s.count(ada)
		for _, fault := range []func(*cluster.Process) error{kill, drain} {
			from := time.Now()
			if lost := s.suffer(ada, fault); lost.longest() >= crashBound {
				t.Errorf("a handoff cost %v", lost)
			}
			ada.sees(from, 1, "reconnected")
		}
		// rtc-node takes 3 s over a resume, and would join again if it were asked for another meanwhile.
		s.rest()
		s.suffer(ada, kill)
		s.suffer(ada, drain)
		s.flows(ada)
		counted()
		s.stayed(ada)
	})
}

func TestAStoreOutageHoldsMessagesBackAndLosesNone(t *testing.T) {
	t.Parallel()
	s := newStudio(t, small)
	ada, store := s.invite(golang, "ada"), s.cluster.Processes(cluster.Store)[0]
	s.check(store.Pause())
	from := time.Now()
	// That outlasts the gateway's timeout with a silent data channel.
	const seconds = 12
	for n := range seconds {
		ada.do("send", n)
		time.Sleep(time.Second)
	}
	s.flows(ada)
	if early := s.host.since(from, "data ada"); early != nil {
		t.Errorf("messages came without a store: %v", early)
	}
	s.check(store.Resume())
	s.host.sees(from, seconds, "data ada note")
	for i, l := range s.host.since(from, "data ada note") {
		if l.text != fmt.Sprint(i) {
			t.Errorf("message %s came in the place of %d", l.text, i)
		}
	}
	s.stayed(ada)
}

// Its first peer connection carries no SRTP, by which an owner follows other clients.
func TestAClientThatSendsOnlyDataCanChangeItsAddressAfterAHandoff(t *testing.T) {
	t.Parallel()
	s := newStudio(t, cluster.Config{Gateways: 1, Workers: 2, Relays: 1})
	ada := s.start(golang, s.url(), s.tokenWith(s.key(), "ada", access.Grants{Room: roomName, CanPublish: new(false), CanPublishData: new(true)}), "ada")
	ada.receives("host")
	s.handOff(kill)
	s.exchanges(ada)
	ada.sees(ada.do("resume"), 1, "reconnected")
	ada.receives("host")
	// That is more than it would send without an acknowledgement.
	s.host.sees(ada.do("chat", 100_000), 9, "data ada livekit.packet")
	s.stayed(ada)
}
