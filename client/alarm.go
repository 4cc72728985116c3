package client

import (
	"math"
	"math/rand/v2"
	"time"
)

var (
	clockStart = time.Now()
	clockBase  = time.Duration(clockStart.UnixNano())
)

// clock is monotonic, and counts from 1970 so that it also serves for NTP. It falls
// behind the time of day while the system is suspended.
func clock() time.Duration {
	return clockBase + time.Since(clockStart)
}

// alarm is a client's one timer. Deadlines are plain fields, 0 when unset, and
// the alarm rings no later than the earliest of them.
type alarm struct {
	timer Timer
	at    time.Duration
	phase time.Duration
}

func (a *alarm) init(timer Timer) {
	a.timer, a.phase = timer, rand.N(beatInterval)
	a.clear()
}

// clear forgets the earliest deadline. Every deadline must then go through due.
func (a *alarm) clear() { a.at = math.MaxInt64 }

func (a *alarm) set(deadline *time.Duration, at time.Duration) {
	*deadline = at
	if at < a.at {
		a.at = at
		a.timer.Reset(at - clock())
	}
}

// setBy sets a deadline, unless it is earlier already.
func (a *alarm) setBy(deadline *time.Duration, at time.Duration) {
	if *deadline == 0 || at < *deadline {
		a.set(deadline, at)
	}
}

// due reports whether a deadline has passed, and unsets it if so.
func (a *alarm) due(deadline *time.Duration, now time.Duration) bool {
	switch {
	case *deadline == 0:
		return false
	case *deadline > now:
		a.set(deadline, *deadline)
		return false
	}
	*deadline = 0
	return true
}

// nextBeat is when the next routine check is due, at a phase that differs between clients.
func (a *alarm) nextBeat(now time.Duration) time.Duration {
	return now + beatInterval - (now+a.phase)%beatInterval
}

// smooth folds a sample into a round-trip estimate.
func smooth(estimate, sample time.Duration) time.Duration {
	if estimate == 0 {
		return sample
	}
	return estimate + (sample-estimate)/4
}
