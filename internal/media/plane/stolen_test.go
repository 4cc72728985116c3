package plane

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/forward"
)

// pausedAfter plays a loop that is 75% busy, half of that with a large room's video, and from which
// some time is stolen in every 20 ms for two seconds. It returns how long a tile is paused once that is over.
func pausedAfter(stolen time.Duration) (paused time.Duration) {
	s, frames := newSharedLoop(320), 0
	play := func(length, stolen time.Duration) {
		s.run(length, func() {
			s.film(presenter, 8, frames%25 == 0)
			s.small.each(inTurn(func(*partition) { s.now += 7*ms + stolen }))
			frames++
			if stolen == 0 && len(s.peers[firstViewer].member.Paused()) > 0 {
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

// As on the survivors of a full fleet: the loop is 85% busy, and loses a third of its core for a moment.
func TestAShortShortageIsNotBorneByTheBusiestRoomsAlone(t *testing.T) {
	t.Parallel()
	const shortage = 400 * ms
	s := newSlowLoop()
	s.buffers = 8
	s.open(40, 4, 1, true)
	s.open(3, 7, 13, true)
	s.run(time.Second)
	var latest time.Duration
	for began := s.now; s.now < began+4*time.Second; {
		before := s.now
		s.act()
		rest, _ := s.loop.Pass()
		if s.now < began+shortage {
			s.now += (s.now - before) / 2
		}
		s.now, latest = s.now+max(rest, time.Microsecond), max(latest, s.plane.triage.lag)
	}
	if latest > shortage/3 {
		t.Errorf("the loop lost %v, and some video waited for %v", shortage/3, latest)
	}
}

// runLate plays a loop that is far from full, and on which every turn comes late. It calls each after every pass.
func (s *slowLoop) runLate(length time.Duration, each func()) {
	hog, _ := bareRoom(s.plane)
	hog.Start()
	for end := s.now + length; s.now < end; s.now += 40 * ms {
		hog.each(inTurn(func(*partition) { s.now += 30 * ms }))
		s.act()
		s.loop.Pass()
		each()
	}
}

func (m *meeting) steps() int { return int(m.placements[0].partition.steps.Load()) }

// Bug 4643. So looks any room whose cameras have yet to reach its new owner.
func TestARoomWithNoVideoShedsNothing(t *testing.T) {
	t.Parallel()
	s := newSlowLoop()
	m := s.open(1, 3, 1, true)[0]
	m.due = never
	s.runLate(5*time.Second, func() {
		s.report(m)
		if m.steps() > 0 || s.plane.triage.strained.Load() {
			t.Fatalf("it counts as behind, and has shed %d steps", m.steps())
		}
	})
}

// Bug 4643.
func TestLateTurnsCostEverybodysSmallTilesBeforeAnybodysMainTile(t *testing.T) {
	t.Parallel()
	s := newSlowLoop()
	all := s.open(8, 2, 1, true)
	all[0].Unpublish(smallTile)
	s.runLate(5*time.Second, func() {
		if all[0].steps() == forward.MaxShed && all[7].steps() < forward.ShedSmall {
			t.Fatalf("one room has lost its main tile, and another has shed only %d steps", all[7].steps())
		}
	})
	if all[7].steps() == 0 {
		t.Error("nothing was shed")
	}
}
