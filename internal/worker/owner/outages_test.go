package owner

import (
	"testing"
	"time"
)

func TestAnOutageCastsDoubtOnlyOnMeetingsThatItMet(t *testing.T) {
	var o outage
	for now := time.Second; now <= 4*time.Second; now += 100 * time.Millisecond {
		o.note(false, now)
	}
	o.note(true, 4100*time.Millisecond)
	for _, c := range []struct {
		started, now time.Duration
		want         bool
	}{
		{0, 5 * time.Second, true},
		{0, 15 * time.Second, false},
		{4200 * time.Millisecond, 5 * time.Second, false},
	} {
		if got := o.met(c.started, c.now); got != c.want {
			t.Errorf("at %v, for a meeting that started at %v: got %v", c.now, c.started, got)
		}
	}
}

func TestANewWorkerDoubtsTheLogOfAnOwnerThatItHasNotSeenOutliveItsStart(t *testing.T) {
	const second = time.Second
	var o outage
	o.note(true, 100*second)
	o.note(true, 101*second)
	for _, c := range []struct {
		started, crashed, now time.Duration
		want                  bool
	}{
		{0, 99 * second, 103 * second, true},
		{0, 102 * second, 103 * second, false},
		{0, 0, 103 * second, true},
		{0, 0, 120 * second, false},
		{100*second + 1, 0, 103 * second, false},
	} {
		if got := o.mayHaveMissed(c.started, c.crashed, c.crashed != 0, c.now); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
