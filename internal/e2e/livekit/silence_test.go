//go:build faults

package livekit

import (
	"bytes"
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
	if t.Parallel(); runtime.GOOS != "linux" {
		t.Skip("only Linux shares a port among relays")
	}
	s := newStudio(t, relayed)
	ada := s.invite(golang, "ada")
	counted := s.count(ada)
	first, relays := s.serving(cluster.Relay), s.cluster.Processes(cluster.Relay)
	second := relays[1-slices.Index(relays, first)]
	watches := func(relay *cluster.Process) int {
		log, err := os.ReadFile(relay.Log())
		s.check(err)
		return bytes.Count(log, []byte("watching a relay"))
	}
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
