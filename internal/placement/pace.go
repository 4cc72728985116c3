package placement

import "time"

const (
	// A planned move keeps both of its workers busy for this long, so that 150
	// rooms with 2,000 people leave in about 1.3 s.
	moveTime          = 5 * time.Millisecond
	moveTimePerPerson = 250 * time.Microsecond
	// All the shards together move rooms at the pace of one worker in fleetShare, and of at least
	// leastParallel. Every move is work for the gateways and a leader too, and those grow with the fleet.
	fleetShare, leastParallel = 20, 3
	// A worker that has just started is busy for warmUp with every gateway's handshake.
	warmUp = time.Second
	// Workers on one host share its cores, so it takes rooms at the pace of one in hostShare of them.
	hostShare = 4
)

func handoffTime(r *room) time.Duration {
	return moveTime + time.Duration(r.Participants)*moveTimePerPerson
}

// signallingTime is how long a change of a room's standby keeps its owner busy.
func signallingTime(r *room) time.Duration { return handoffTime(r) }

// sharedTime is how long work that takes one worker d keeps the whole shard busy.
func (p *Placer) sharedTime(d time.Duration, shards int) time.Duration {
	return time.Duration(float64(d) * float64(shards) / max(float64(len(p.workers))/fleetShare, leastParallel))
}

// occupy keeps all that a planned move needs busy for as long as it takes.
func (p *Placer) occupy(r *room, to *worker) {
	// Every shard may be moving a worker's rooms, so each takes only its share of the worker's pace.
	took := handoffTime(r) * time.Duration(to.shards())
	r.owner.pace.spend(p.now, took)
	p.occupyHost(to, took)
	p.pace.spend(p.now, p.sharedTime(handoffTime(r), to.shards()))
	if r.why == WhyBalance {
		took *= balanceSlowdown
	}
	to.pace.spend(p.now, took)
}

func (w *worker) warm(at time.Time) bool { return at.Sub(w.Started) >= warmUp }

// idle reports whether a worker can take a planned move at a time.
func (w *worker) idle(at time.Time) bool { return w.pace.idle(at) && w.hostPace.idle(at) && w.warm(at) }

// occupyHost keeps every worker on a destination's host from taking further rooms for a time.
func (p *Placer) occupyHost(to *worker, d time.Duration) {
	var neighbours []*worker
	for _, w := range p.workers {
		if w.alive() && sameHost(&w.Observation, &to.Observation) {
			neighbours = append(neighbours, w)
		}
	}
	for _, w := range neighbours {
		w.hostPace.spend(p.now, d*hostShare/time.Duration(max(len(neighbours), hostShare)))
	}
}

// pace spaces out planned moves.
type pace struct{ busyUntil time.Time }

func (p *pace) idle(at time.Time) bool { return !p.busyUntil.After(at) }

// spend keeps the time that is left over from the last tick, or the tick would set the pace.
func (p *pace) spend(now time.Time, d time.Duration) {
	p.busyUntil = later(p.busyUntil, now.Add(-TickEvery)).Add(d)
}
