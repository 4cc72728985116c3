package speaker

import (
	"testing"
	"time"
)

func TestLevelsGoStaleOnlyWithAClearChange(t *testing.T) {
	var s Selector
	var now time.Duration
	talk := func(quiet, loud uint8, length time.Duration) {
		for end := now + length; now < end; now += 20 * time.Millisecond {
			s.Observe(1, Sound{Sender: 1, Level: quiet, Captured: now, Duration: 20 * time.Millisecond}, now)
			s.Observe(2, Sound{Sender: 2, Level: loud, Captured: now, Duration: 20 * time.Millisecond}, now)
		}
	}
	talk(30, 11, time.Second)
	levels := s.Levels(now)
	if levels.Of != [TalkerSlots]uint32{30, 11} {
		t.Errorf("the levels are %v", levels.Of)
	}
	talk(33, 8, 2*time.Second)
	if levels.Stale(&s, now) {
		t.Error("3 dB are news")
	}
	talk(20, 11, time.Second)
	if !levels.Stale(&s, now) {
		t.Error("10 dB are no news")
	}
}
