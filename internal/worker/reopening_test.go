package worker

import (
	"testing"
	"time"
)

func TestACrowdThatWasRefusedIsLetInSlowly(t *testing.T) {
	var r reopening
	now, fullUntil := time.Hour, time.Duration(0)
	// offer has a thousand people try to join a worker of 400 in a second, and returns how many may.
	offer := func() (admitted int) {
		for range 1000 {
			if now += time.Millisecond; !r.refuses(fullUntil, func() int { return 400 }, now) {
				admitted++
			}
		}
		return admitted
	}
	if got := offer(); got != 1000 {
		t.Errorf("%d joins before it is full", got)
	}
	fullUntil = now + time.Second + time.Millisecond
	if got := offer(); got != 0 {
		t.Errorf("%d joins while it is full", got)
	}
	for second := range 10 {
		if got := offer(); got < 20 || got > 31 {
			t.Errorf("%d joins in second %d", got, second)
		}
	}
	now += reopenSpan
	if got := offer(); got != 1000 {
		t.Errorf("%d joins once the crowd has gone", got)
	}
}
