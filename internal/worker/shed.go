package worker

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/forward"
)

const (
	// A loop sheds a step once its load has stayed over shedLoad for shedAfter,
	// which outlasts a takeover, and another every shedAgain while that goes on.
	shedLoad  = 0.93
	shedAfter = 1500 * time.Millisecond
	shedAgain = 750 * time.Millisecond
	// It takes a step back once its load has stayed under restoreLoad, and
	// waits twice as long whenever that turns out to be too much.
	restoreLoad                    = 0.8
	minRestoreWait, maxRestoreWait = 5 * time.Second, 80 * time.Second
)

// shedder gives up video before a loop falls behind and the kernel drops
// audio and video alike.
type shedder struct {
	steps int
	// When the load was last under shedLoad, and last over restoreLoad.
	coping, strained time.Duration
	restored, wait   time.Duration
}

// observe takes as load the share of its time that the loop was behind, and returns how many steps to shed.
func (s *shedder) observe(load float32, now time.Duration) int {
	if load < shedLoad || s.coping == 0 {
		s.coping = now
	}
	if load > restoreLoad {
		s.strained = now
	}
	switch {
	case now-s.coping >= shedAfter && s.steps < forward.MaxShed:
		if s.restored == 0 || now-s.restored > maxRestoreWait {
			s.wait = minRestoreWait
		} else if s.restored > s.coping-minRestoreWait {
			s.wait = min(2*s.wait, maxRestoreWait)
		}
		s.steps, s.coping = s.steps+1, now-shedAfter+shedAgain
		sheds.Inc()
	case now-s.strained >= s.wait && s.steps > 0:
		s.steps, s.strained, s.restored = s.steps-1, now, now
	}
	return s.steps
}

// pressure is the load that placement goes by. A loop that sheds is full,
// however much time that has won back.
func (l *loop) pressure() float32 {
	if l.overloaded.Load() {
		return 1
	}
	return l.load()
}
