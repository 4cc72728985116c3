package plane

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
)

func TestOnlyACheckpointFromAfterAStallEndsTheSilence(t *testing.T) {
	s := newSharedLoop(0)
	s.run(100*ms, func() {})
	part := s.peers[listener].partition
	commit := func() int {
		s.small.Commit(Checkpoint{&logpb.Checkpoint{}, s.small.placements[0]})
		before := s.got[listener]
		s.run(time.Second, func() {})
		return s.got[listener] - before
	}
	part.propose(&logpb.Checkpoint{})
	s.now += 2 * StallTimeout
	s.frameDue = s.now
	if got := commit(); got > 0 {
		t.Errorf("a commit that waited out the stall let %d packets go", got)
	}
	if got := commit(); got < 40 {
		t.Errorf("after a fresh commit she got %d packets in a second", got)
	}
}
