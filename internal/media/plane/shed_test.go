package plane

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/forward"
)

func oneStep(steps int) int { return steps + 1 }

func TestShedderStepsDownUnderLoadAndRetriesEverMoreSlowly(t *testing.T) {
	var s shedder
	now := time.Hour
	// run returns the seconds at which the steps changed, given the load at each step.
	run := func(length time.Duration, loads ...float32) (changes []int) {
		for began := now; now < began+length; now += loadWindow {
			before := s.steps
			if s.observe(loads[before], false, now, oneStep); s.steps != before {
				changes = append(changes, int((now - began).Round(time.Second).Seconds()))
			}
		}
		return changes
	}
	if run(1250*time.Millisecond, 1) != nil || run(time.Minute, 0.9) != nil {
		t.Fatal("shed for a burst, or for a load that it could carry")
	}
	if got, want := run(40*time.Second, 1, 0.5), []int{1, 6, 8, 18, 19, 39}; !slices.Equal(got, want) {
		t.Errorf("with room for all but the top layer, changed at %v s, want %v", got, want)
	}
	if run(time.Minute, 1, 1, 1, 1, 1, 1, 1, 1); s.steps != forward.MaxShed {
		t.Errorf("%d steps under a load that nothing relieves", s.steps)
	}
	if run(10*time.Minute, 0.75, 0.75, 0.7, 0.7, 0.65, 0.65, 0.5, 0.3); s.steps != 0 {
		t.Errorf("%d steps at a load that the loop can carry", s.steps)
	}
}

func TestAnIdleLoopTakesEverythingBackWithinSeconds(t *testing.T) {
	s, now := shedder{steps: forward.MaxShed, wait: maxRestoreWait}, time.Hour
	run := func(length time.Duration, behind, busy float32) int {
		for began := now; now < began+length; now += loadWindow {
			s.rest(busy, now)
			s.observe(behind, false, now, oneStep)
		}
		return s.steps
	}
	if run(time.Second, 0.9, 1); run(time.Minute, 0, 0.5) != forward.MaxShed {
		t.Errorf("a loop that is half busy did not wait, and has %d steps", s.steps)
	}
	if run((forward.MaxShed+1)*time.Second, 0, 0.1) != 0 {
		t.Errorf("%d steps are left", s.steps)
	}
}
