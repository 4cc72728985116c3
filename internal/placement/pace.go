package placement

import "time"

const (
	// A planned move keeps both of its workers busy for this long, so that 150
	// rooms with 2,000 people leave in about 1.3 s.
	moveTime          = 5 * time.Millisecond
	moveTimePerPerson = 250 * time.Microsecond
	// shardParallelism is how many workers a shard empties at that pace. Its leader sends every room's log.
	shardParallelism = 5
)

func handoffTime(r *room) time.Duration {
	return moveTime + time.Duration(r.Participants)*moveTimePerPerson
}

// pace spaces out planned moves.
type pace struct{ busyUntil time.Time }

func (p *pace) idle(at time.Time) bool { return !p.busyUntil.After(at) }

// spend keeps the time that is left over from the last tick, or the tick would set the pace.
func (p *pace) spend(now time.Time, d time.Duration) {
	p.busyUntil = later(p.busyUntil, now.Add(-TickEvery)).Add(d)
}
