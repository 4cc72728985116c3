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

// parallelism is how many workers this shard may empty at a worker's full pace.
func (p *Placer) parallelism(shards int) float64 {
	return max(float64(len(p.workers))/fleetShare, leastParallel) / float64(shards)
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
