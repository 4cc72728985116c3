//go:build faults

package livekit

import (
	"testing"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/knownbug"
)

// crashesInANegotiation kills a client's gateway while the offer for a command is open, and reports whether she has had to join again.
func (s *studio) crashesInANegotiation(g *guest, command ...any) (rejoined bool) {
	from := g.do("mislay")
	g.do(command...)
	g.sees(from, 1, "mislaid")
	s.check(s.serving(cluster.Gateway).Kill())
	g.sees(from, 1, "reconnected")
	return len(s.host.since(from, "left "+g.identity)) > 0
}

func TestACallSurvivesItsGatewaysCrashInANegotiationThatAddsNoSection(t *testing.T) {
	t.Parallel()
	s := newStudio(t, relayed)
	ada := s.inviteByProxy(chromium)
	if s.crashesInANegotiation(ada, "watch", "off") {
		t.Error("she has joined again")
	}
	ada.sees(ada.do("watch", "on"), settled, "picture host")
}

// The name is short, since it becomes part of the path of one of Chromium's sockets.
func TestACrashAsASectionIsAdded(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "she has joined again")
	s := newStudio(t, relayed)
	ada := s.inviteByProxy(chromium)
	s.host.sees(ada.do("camera", "off"), 1, "unpublished ada")
	if s.crashesInANegotiation(ada, "camera", "on") {
		t.Error("she has joined again")
	}
}
