//go:build faults

package livekit

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
)

func TestALargePacketArrivesOrEndsTheCall(t *testing.T) {
	t.Parallel()
	s := newStudio(t, small)
	ada, bob := s.invite(golang, "ada"), s.invite(golang, "bob")
	large := strings.Repeat("x", 65_400)
	from := ada.do("send", large)
	bob.sees(from, 1, "data ada note "+large)
	s.host.sees(from, 1, "data ada note "+large)

	// The second is larger than SCTP's window, and so never arrives whole.
	for g, size := range map[*guest]int{ada: 70_000, bob: 1_000_000} {
		g.sees(g.do("send", strings.Repeat("x", size)), 1, "reconnected")
		s.flows(g)
		s.exchanges(g)
	}
}

// Each relay in turn is the only one that runs, so each must also have come back into the port.
func TestAFrozenRelayLosesItsClientsToAnother(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux shares a port among relays")
	}
	s := newStudio(t, relayed)
	ada := s.invite(golang, "ada")
	counted := s.count(ada)
	first, relays := s.serving(cluster.Relay), s.cluster.Processes(cluster.Relay)
	second := relays[1-slices.Index(relays, first)]
	watches := func(relay *cluster.Process) int { return s.logged(relay, "watching a relay") }
	freeze := func(relay *cluster.Process) {
		from := time.Now()
		s.check(relay.Pause())
		s.recovers(ada)
		t.Logf("that cost %v", gapsBetween(&ada.person, &s.host.person, from))
	}
	s.await("the relays to find each other", func() bool { return watches(first) > 0 && watches(second) > 0 })
	freeze(first)
	before := watches(first)
	s.check(first.Resume())
	s.await("the first relay's return", func() bool { return watches(first) > before })
	freeze(second)
	counted()
	s.stayed(ada)
}

func TestAGatewayThatStopsLosesNoPacketThatItHasOrIsOwed(t *testing.T) {
	each(t, defaults, func(t *testing.T, kind sdk) {
		s := newStudio(t, relayed)
		ada := s.invite(kind, "ada")
		s.exchanges(ada)
		gateway, store, from := s.serving(cluster.Gateway), s.cluster.Processes(cluster.Store)[0], time.Now()
		const hers = 5
		s.check(store.Pause()) // Her packets then wait in the gateway.
		for n := range hers {
			ada.do("send", n)
		}
		s.losses(ada) // She obeys commands in order.
		s.flows(ada)
		s.check(gateway.Drain())
		s.await("the gateway to begin its stop", func() bool { return s.logged(gateway, "gateway stopping") > 0 })
		s.check(store.Resume())
		his := 0
		s.await("her return", func() bool {
			if s.host.SendMessage(0, "note", fmt.Append(nil, his)).Wait(s.deadline()) == nil { // The first may be refused for the outage.
				his++
			}
			return his > 0 && ada.since(from, "reconnected") != nil
		})
		s.host.counts(from, hers, "data ada note")
		ada.counts(from, his, "data host note")
	})
}

// logged counts some words in a process's log.
func (s *studio) logged(p *cluster.Process, words string) int {
	log, err := os.ReadFile(p.Log())
	s.check(err)
	return bytes.Count(log, []byte(words))
}

// This SDK repeats nothing, but its SCTP does.
func TestAGatewayThatCrashesLosesNoPacket(t *testing.T) {
	t.Parallel()
	s := newStudio(t, relayed)
	ada := s.inviteByProxy(golang)
	s.exchanges(ada)
	gateway := s.serving(cluster.Gateway)
	s.check(gateway.Pause())
	s.flows(ada)
	from := ada.do("send", 0)
	s.losses(ada)
	s.check(gateway.Kill())
	ada.sees(from, 1, "reconnected")
	s.flows(ada)
	ada.do("send", 1)
	s.host.counts(from, 2, "data ada note")
}
