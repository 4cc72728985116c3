package plane

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/forward"
)

const (
	// A loop sheds a step once it has been behind for shedShare of shedAfter,
	// which outlasts a takeover, and another every shedAgain while that goes on.
	shedShare = 0.93
	shedAfter = 1500 * time.Millisecond
	shedAgain = 750 * time.Millisecond
	// It takes a step back once that share has stayed under restoreShare, and
	// waits twice as long whenever that turns out to be too much.
	restoreShare                   = 0.8
	minRestoreWait, maxRestoreWait = 5 * time.Second, 80 * time.Second
	// A loop that works for under idleShare of its time has room for any step, and takes one back every idleWait.
	idleShare = 0.2
	idleWait  = time.Second
)

// shedder gives up video before a loop falls behind and the kernel drops
// audio and video alike.
type shedder struct {
	steps int
	// When the share was last under shedShare, and last over restoreShare.
	coping, strained time.Duration
	restored, wait   time.Duration
	// occupied is when it last worked for over idleShare.
	occupied time.Duration
}

// observe takes the share of its time that the loop was behind, and returns how many steps to shed.
func (s *shedder) observe(behind float32, now time.Duration) int {
	if behind < shedShare || s.coping == 0 {
		s.coping = now
	}
	if behind > restoreShare {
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

// rest takes the share of its time that the loop worked. Once a storm has passed, video must not
// sit out the waits that the storm ran up.
func (s *shedder) rest(busy float32, now time.Duration) {
	if busy > idleShare || s.steps == 0 {
		s.occupied = now
	} else if now-s.occupied >= idleWait {
		s.steps, s.occupied, s.strained, s.restored = s.steps-1, now, now, now
	}
}

// pressure is the load that placement goes by. A loop that sheds is full,
// however much time that has won back.
func (l *Loop) pressure() float32 {
	if l.overloaded.Load() {
		return 1
	}
	return l.load()
}
