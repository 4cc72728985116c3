package worker

import "time"

// After a hold, a worker grows by one person in rushShare each second, or by MinRushRate people.
// That leaves the store time to stop the rush again before it has overshot.
const rushShare = 4

// MinRushRate is the least number of people a second by which a worker grows after a hold.
const MinRushRate = 50

// longestHold is how long a rush may keep a join without an answer.
const longestHold = 4 * time.Second

// rush keeps joins waiting while the store has yet to see what the last ones cost, and then paces them.
// Its zero value lets everybody in.
type rush struct {
	// held and paced are what is left of each phase. The second lasts for as long as anybody waits, too.
	held, paced time.Duration
	people      int
	credit      float64
}

func holdRush(length time.Duration, people int) rush {
	return rush{held: length, paced: reopenSpan, people: people}
}

func (r *rush) beat(waiting bool) {
	switch {
	case r.held > 0:
		r.held -= HeartbeatInterval
	case r.paced > HeartbeatInterval || r.paced > 0 && waiting:
		rate := float64(max(r.people/rushShare, MinRushRate))
		r.paced, r.credit = max(r.paced-HeartbeatInterval, 1), min(r.credit+rate*HeartbeatInterval.Seconds(), rate/10)
	default:
		*r = rush{}
	}
}

func (r *rush) lasts() bool { return r.paced > 0 }

func (r *rush) allows() bool { return !r.lasts() || r.credit >= 1 }

func (r *rush) count() { r.people, r.credit = r.people+1, max(r.credit-1, 0) }
