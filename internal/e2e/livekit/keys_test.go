//go:build faults

package livekit

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
)

// loseKeys crashes the store and the room's owner together, so that nobody vouches for the log.
func (s *studio) loseKeys() {
	s.Helper()
	store := s.cluster.Processes(cluster.Store)[0]
	s.rest()
	s.revive(s.handOff(func(owner *cluster.Process) error {
		s.check(store.CutPower())
		s.check(owner.Kill())
		s.revive(store)
		return nil
	}))
}

// Her camera has layers, which she names only in their first packets. She sends nothing reliable at the crash, since these SDKs would not repeat it.
func TestACallOutlastsItsKeys(t *testing.T) {
	each(t, []sdk{chromium, {"node", 2}}, func(t *testing.T, kind sdk) {
		s := newStudio(t, relayed)
		ada := s.invite(kind, "ada")
		if kind.name == node.name {
			s.host.sees(ada.do("camera", "off"), 1, "unpublished ada")
			s.host.sees(ada.do("camera", "simulcast"), settled, "picture ada")
		}
		s.exchanges(ada)
		for range 2 {
			from := time.Now()
			s.loseKeys()
			for n := range 10 {
				s.host.does(s.host.SendMessage(0, "count", fmt.Append(nil, n)))
				time.Sleep(50 * time.Millisecond)
			}
			ada.sees(from, 1, "reconnected") // Behind a relay, only new keys take a resume.
			ada.counts(from, 10, "data host count")
			s.flows(ada)
			t.Logf("the store's restart and new keys cost %v", gapsBetween(&ada.person, &s.host.person, from))
			s.exchanges(ada)
		}
		s.invite(golang, "bob")
		ada.receives("bob")
		s.stayed(ada)
	})
}
