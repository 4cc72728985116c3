package plane

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/forward"
)

const (
	// A loop sheds a step once it has been behind for shedShare of shedAfter,
	// which outlasts a takeover, and another every shedAgain while that goes on.
	// If that does harm, the first comes after two loadWindows, and then one in each.
	shedShare = 0.93
	shedAfter = 1500 * time.Millisecond
	shedAgain = 750 * time.Millisecond
	// It takes a step back once that share has stayed under restoreShare, and
	// waits twice as long whenever that turns out to be too much.
	restoreShare                   = 0.8
	minRestoreWait, maxRestoreWait = 5 * time.Second, 80 * time.Second
	// A loop that works for under idleShare of its time should have room for any step, so it waits less.
	idleShare                = 0.2
	minIdleWait, maxIdleWait = time.Second, 8 * time.Second
)

// shedder gives up video before a loop falls behind and the kernel drops
// audio and video alike.
type shedder struct {
	steps int
	// When the share was last under shedShare, and last over restoreShare.
	coping, strained     time.Duration
	shed, restored, wait time.Duration
	// occupied is when it last worked for over idleShare.
	occupied, idleWait time.Duration
}

// observe takes the share of its time that the loop was behind, and whether that has done harm. It reports
// having shed more. next returns the next step that would take anything away.
func (s *shedder) observe(behind float32, harmed bool, now time.Duration, next func(steps int) int) (shed bool) {
	if behind < shedShare || s.coping == 0 {
		s.coping = now
	}
	if behind > restoreShare {
		s.strained = now
	}
	switch {
	case (now-s.coping >= shedAfter || harmed && now > s.coping && (s.steps > 0 || now-s.coping >= 2*loadWindow)) && s.steps < forward.MaxShed:
		if s.restored == 0 || now-s.restored > maxRestoreWait {
			s.wait, s.idleWait = minRestoreWait, 0
		} else if s.restored > s.coping-minRestoreWait {
			s.wait = min(2*s.wait, maxRestoreWait)
			s.idleWait = min(max(2*s.idleWait, 4*minIdleWait), maxIdleWait)
		}
		s.steps, s.coping = next(s.steps), now-shedAfter+shedAgain
		s.shed = now
		return true
	case now-s.strained >= s.wait && s.steps > 0:
		s.steps, s.strained, s.restored = s.steps-1, now, now
	}
	return false
}

// rest takes the share of its time that the loop worked. Once a storm has passed, video must not
// sit out the waits that the storm ran up.
func (s *shedder) rest(busy float32, now time.Duration) {
	if busy > idleShare || s.steps == 0 {
		s.occupied = now
	} else if now-s.occupied >= max(s.idleWait, minIdleWait) {
		if s.restored > s.shed {
			s.idleWait = 0 // The last step back did no harm.
		}
		s.steps, s.occupied, s.strained, s.restored = s.steps-1, now, now, now
	}
}
