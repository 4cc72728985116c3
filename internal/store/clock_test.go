package store

import (
	"testing"
	"time"
)

func TestNewLeadersWallClockHasLittleSay(t *testing.T) {
	const hour = int64(time.Hour / time.Microsecond)
	for _, c := range []struct {
		name string
		live bool
		// The last batch's time and the wanted reading are relative to the wall clock.
		last, want int64
	}{
		{"wall clock behind", true, hour, hour},
		{"wall clock ahead", true, -hour, -hour + maxCatchUp.Microseconds()},
		{"restart after an hour", false, -hour, 0},
		{"restart with the wall clock behind", false, hour, hour},
	} {
		clock, now := newClock(), time.Now()
		clock.raise(now, now.UnixMicro()+c.last)
		clock.live = c.live
		if clock.consult(now); clock.at(now)-now.UnixMicro() != c.want {
			t.Errorf("%s: it is %d µs from the wall clock, want %d", c.name, clock.at(now)-now.UnixMicro(), c.want)
		}
	}
}
