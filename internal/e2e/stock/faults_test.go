//go:build faults

package stock

import (
	"fmt"
	"testing"

	"github.com/lanternwork/lantern/internal/cluster"
)

// settled is more frames than any client buffers, so that a stream which has brought them is live.
const settled = 30

// broadcast starts every client, and waits until all of their streams flow.
func broadcast(t testing.TB) *studio {
	s := newStudio(t, cluster.Config{Gateways: 2, Workers: 3, Relays: 2})
	s.publishWithFFmpeg("ffmpeg", playable)
	s.publishWithGStreamer("gstreamer")
	s.publishWithChromiumTo("", "chromium-whip")
	for _, publisher := range []string{"ffmpeg", "gstreamer", "chromium-whip"} {
		s.watch(publisher)
	}
	s.playWithChromium("chromium-whep", "")
	s.playWithMediaMTX("mediamtx", "?identity=ffmpeg")
	s.flows("at first", settled)
	return s
}

func TestEveryClientsStreamSurvivesEveryFault(t *testing.T) {
	t.Parallel()
	s := broadcast(t)

	s.revive(s.handOff((*cluster.Process).Kill))
	s.flows("after a worker's kill", settled)

	paused := s.handOff((*cluster.Process).Pause)
	s.flows("while a worker is paused", settled)
	s.check(paused.Resume())
	s.flows("after that has woken", settled)

	s.revive(s.handOff((*cluster.Process).Drain))
	s.flows("after a drain", settled)

	// This gateway took every offer, and stays dead.
	s.check(s.gateway(0).Kill())
	s.flows("after a gateway's crash", settled)

	for crash := 1; crash <= 10; crash++ {
		s.revive(s.handOff((*cluster.Process).Kill))
		s.flows(fmt.Sprintf("after crash %d", crash), settled)
	}

	for what, stop := range map[string]func(*cluster.Process) error{"upgrade": (*cluster.Process).Drain, "crash": (*cluster.Process).Kill} {
		for _, relay := range s.cluster.Processes(cluster.Relay) {
			s.check(stop(relay))
			s.revive(relay)
			s.flows(fmt.Sprintf("after the %s of %s", what, relay.Name), settled)
		}
	}

	s.wantNobodyLeft()
}

// wantNobodyLeft is needed since MediaMTX would hide a failure by starting again.
func (s *studio) wantNobodyLeft() {
	s.left.Range(func(identity, reason any) bool {
		s.Errorf("%s has left on the way: %v", identity, reason)
		return true
	})
}
