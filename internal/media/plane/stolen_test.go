package plane

import (
	"testing"
	"time"
)

// pausedAfter plays a loop that is 75% busy, half of that with a large room's video, and from which
// some time is stolen in every 20 ms for two seconds. It returns how long a tile is paused once that is over.
func pausedAfter(stolen time.Duration) (paused time.Duration) {
	s, frames := newSharedLoop(320), 0
	play := func(length, stolen time.Duration) {
		s.run(length, func() {
			s.film(presenter, 8, frames%25 == 0)
			s.small.each(inTurn(func(*partition) { s.now += 7*ms + stolen }))
			if frames++; stolen == 0 && len(s.peers[firstViewer].member.Paused()) > 0 {
				paused += 20 * ms
			}
		})
	}
	play(2*time.Second, 0)
	play(2*time.Second, stolen)
	play(10*time.Second, 0)
	return paused
}

func TestALoopThatLosesATenthOfItsCorePausesNoTile(t *testing.T) {
	t.Parallel()
	if paused := pausedAfter(2 * ms); paused > 0 {
		t.Errorf("a tile was paused for %v", paused)
	}
}

func TestTilesAreBackOnceALoopHasItsCoreAgain(t *testing.T) {
	t.Parallel()
	if paused := pausedAfter(8 * ms); paused > time.Second {
		t.Errorf("a tile stayed paused for %v", paused)
	}
}
