package lead

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/placement"
)

// drainBehindAFrozenGateway freezes a gateway, and then drains a room's owner and its standby.
// The room's people cannot hear of the third worker, so the move must wait until they have left that gateway.
func drainBehindAFrozenGateway(t *testing.T, atFreeze func(*service)) {
	s, workers := withStandby(t)
	joined := appending(1, 2, []byte("join"))
	joined.GetAppend().Participants = 3
	s.term.Handle(workers[0], joined)
	s.sync(s.gateway("frozen"))
	s.conclude()
	s.transcript, s.step = nil, 100*time.Millisecond
	s.beginNext()
	frozen := s.now
	atFreeze(s)
	for s.table.Room("r").Claim.GetOwner().GetName() != "w3" {
		if s.now.Sub(frozen) > time.Minute {
			t.Fatal("the room was never drained")
		}
		draining := s.now.Sub(frozen) >= time.Second
		s.view[0].Heartbeat.Stopping, s.view[1].Heartbeat.Stopping = draining, draining
		s.conclude()
		s.transcript = nil
		s.beginNext()
	}
	if took := s.now.Sub(frozen); took < placement.GatewayLeftWithin/2 {
		t.Errorf("the room moved away from people behind a frozen gateway after %v", took)
	}
}

func TestALeaderThatSawAGatewayFreezeWaitsForItsPeople(t *testing.T) {
	drainBehindAFrozenGateway(t, func(*service) {})
}

// Bug 4153. The gateway has a link to the new leader's node, but never greets the term.
func TestANewLeaderWaitsForThePeopleOfAFrozenGateway(t *testing.T) {
	drainBehindAFrozenGateway(t, (*service).elect)
}

// The gateway froze before this node started, and so has no link to it.
func TestANodeThatHasJustStartedWaitsForThePeopleOfAFrozenGateway(t *testing.T) {
	knownbug.Expect(t, "the room moved away from people behind a frozen gateway")
	drainBehindAFrozenGateway(t, func(s *service) {
		s.gateways = nil
		s.elect()
	})
}
