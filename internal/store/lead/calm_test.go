package lead

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/placement"
)

// closedLink is a link that has ended.
type closedLink struct{ Link }

func (closedLink) Done() <-chan struct{} {
	done := make(chan struct{})
	close(done)
	return done
}

// Bug 4626.
func TestALostGatewayOrASlowCommitDisturbsTheFleet(t *testing.T) {
	for name, c := range map[string]struct {
		happen   func(s *service, gateway *Peer)
		disturbs bool
	}{
		"a quick commit": {func(s *service, _ *Peer) { s.commitAfter(slowCommit / 2) }, false},
		"a slow commit":  {func(s *service, _ *Peer) { s.commitAfter(slowCommit) }, true},
		"a lost gateway": {func(s *service, gateway *Peer) {
			gateway.Link = closedLink{gateway.Link}
			s.commitAfter(0)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newService(t)
			s.step = placement.TickEvery
			gateway := s.gateway("g")
			s.sync(gateway)
			s.commitAfter(0)
			c.happen(s, gateway)
			if disturbed := !s.term.Placer.Calm(); disturbed != c.disturbs {
				t.Errorf("the fleet is disturbed: %t", disturbed)
			}
		})
	}
}

// commitAfter ends the round with a commit that takes some time, and begins the next.
func (s *service) commitAfter(took time.Duration) {
	if err := s.table.Apply(s.term.Seal(s.view, 1, true)); err != nil {
		s.Fatal(err)
	}
	s.now = s.now.Add(took)
	s.term.Conclude(s.now.UnixMicro())
	s.beginNext()
}
