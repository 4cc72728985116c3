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
