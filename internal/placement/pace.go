package placement

import (
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/spell"
)

const (
	// A room's signalling keeps a worker busy for this long, in a planned move or for a
	// new standby. So 150 rooms with 2,000 people take about 1.3 s, even without media.
	roomTime, personTime = 5 * time.Millisecond, 250 * time.Microsecond
	// Both workers carry a room's media until its clients have moved. The rooms of a worker that is
	// fully loaded leave in fullDrainTime, so that only a small share of that is doubled at any moment.
	fullDrainTime = 3 * time.Second
	// It passes between them on one connection. Rooms that send relayBytes a second leave in a second.
	relayBytes = 1.5e9 / 8
	// All the shards together move rooms at the pace of one worker in fleetShare, and of at least
	// leastParallel. Every move is work for the gateways and a leader too, and those grow with the fleet.
	fleetShare, leastParallel = 20, 3
	// A worker that has just started is busy for warmUp with every gateway's handshake.
	warmUp = time.Second
	// Workers on one host share its cores, so it takes rooms at the pace of one in hostShare of them.
	hostShare = 4
	// balanceSlowdown is how much longer a move for balance keeps its destination
	// busy than a drain's does. Every other worker has rooms for one that is empty.
	balanceSlowdown = 4
)

// signallingTime allows for every shard doing as much at once.
func signallingTime(r *room) time.Duration {
	return (roomTime + time.Duration(r.Participants)*personTime) * time.Duration(r.owner.shards())
}

// mediaTime is how long a room's media keeps one of the two workers of a planned move busy.
func mediaTime(r *room, w *worker) time.Duration {
	return time.Duration(max(min(r.measured.cost/w.capacity.cost, 1)*float64(fullDrainTime), r.bytesPerSecond/relayBytes*float64(time.Second)))
}

// shardTime is how long a room's signalling keeps the whole shard busy.
func (p *Placer) shardTime(r *room) time.Duration {
	return time.Duration(float64(signallingTime(r)) / max(float64(len(p.workers))/fleetShare, leastParallel))
}

// occupy keeps all that a planned move needs busy for as long as it takes.
func (p *Placer) occupy(r *room, to *worker) {
	leave, arrive := signallingTime(r), signallingTime(r)
	if r.why == WhyBalance {
		arrive *= balanceSlowdown
	}
	if !r.owner.Sidelined() { // A sick worker harms the media more than haste does.
		leave, arrive = max(leave, mediaTime(r, r.owner)), max(arrive, mediaTime(r, to))
	}
	r.owner.pace.spend(p.now, r.owner.hastened(leave))
	to.pace.spend(p.now, r.owner.hastened(arrive))
	p.pace.spend(p.now, r.owner.hastened(p.shardTime(r)))
	p.occupyHost(r, to)
	if r.large() && !health.SameHost(&r.owner.Observation, &to.Observation) { // All its people are relayed for at once.
		p.occupyHost(r, r.owner)
	}
}

func (p *Placer) occupyHost(r *room, of *worker) {
	var neighbours []*worker
	for _, w := range p.workers {
		if w.Alive() && health.SameHost(&w.Observation, &of.Observation) {
			neighbours = append(neighbours, w)
		}
	}
	for _, w := range neighbours {
		w.hostPace.spend(p.now, r.owner.hastened(signallingTime(r)*hostShare/time.Duration(max(len(neighbours), hostShare))))
	}
}

// idle reports whether a worker can take a planned move at a time.
func (w *worker) idle(at time.Time) bool {
	return w.pace.idle(at) && w.hostPace.idle(at) && at.Sub(w.Started) >= warmUp
}

// pace spaces out planned work.
type pace struct{ busyUntil time.Time }

func (p *pace) idle(at time.Time) bool { return !p.busyUntil.After(at) }

// spend keeps the time that is left over from the last tick, or the tick would set the pace.
func (p *pace) spend(now time.Time, d time.Duration) {
	p.busyUntil = spell.Later(p.busyUntil, now.Add(-TickEvery)).Add(d)
}
