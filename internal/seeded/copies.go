package seeded

import (
	"slices"
	"time"
)

// holdUpALink delays what a gateway sends to a worker, or either to the store. The sender gives that link up for another.
func (w *World) holdUpALink() {
	length, g, sw := w.delay(), pick(w, w.Gateways...), pick(w, w.Workers...)
	if w.chance(0.6) {
		w.tell("the links of %s are held up for %v", g.shards.hello.Gateway, length)
		for _, sw := range w.Workers {
			g.links[sw].holdUp(length, gatewayGivesUp)
		}
		return
	}
	pick(w, g.shards, sw.shards).holdUp(length)
}

// storeGivesUp is the silence after which a worker or a gateway dials the store again.
const storeGivesUp = 750 * ms

func (c *simShards) holdUp(length time.Duration) {
	if c.leader.open() && c.leader.other == c.served {
		c.store.w.tell("a link to the store is held up for %v", length)
		old := c.served
		c.leader.holdUp(length, storeGivesUp)
		c.leader.closed = func() {
			if c.served == old {
				c.served = nil
				c.dial()
			}
		}
	}
}

// holdUpIfLate holds up a new link toward another worker, if one is due for that. It delivers even if it is closed meanwhile.
func (sw *Worker) holdUpIfLate(c *simConn) {
	if sw.late > 0 {
		sw.holdUp(c, sw.late)
		sw.late = 0
	}
}

// holdUp excuses the rooms that may be moving over the link until they have given it up. What arrives later excuses nothing.
func (sw *Worker) holdUp(c *simConn, length time.Duration) {
	w := sw.w
	w.tell("a link between %s and another worker is held up for %v", sw.Name, length)
	w.Seen["links between workers that were held up"]++
	c.lingers = true
	c.stall(length)
	for at := time.Duration(0); at < length; at += 100 * ms {
		w.after(at, nil, func() {
			w.troubleRooms(0, func(r *Room) bool { return c.open() && r.Claim != nil && r.Owner() == sw && r.handingOver() })
		})
	}
}

// LateCopy draws a link between servers whose messages come after their sender has given up, or else one of the plain faults.
func (w *World) LateCopy() {
	r, length := pick(w, w.Rooms...), 100*ms+w.upTo(pick(w, time.Second, 6*time.Second, 15*time.Second))
	if r.Claim == nil {
		return
	}
	owner := r.Owner()
	move := pick(w, owner.Drain, owner.Drain, owner.Kill, func() { owner.Isolate(w.upTo(12 * time.Second)) })
	switch w.random.IntN(5) {
	case 0: // A drain's request, or an eviction.
		r.at(claimCommitted, func() { r.Owner().late = length })
		move()
	case 1: // Pre-copies, the handoff state and relays, either way.
		r.at(pick(w, steps...), func() {
			sw := r.Owner()
			sw.dialled = slices.DeleteFunc(sw.dialled, func(c *simConn) bool { return !c.open() })
			if len(sw.dialled) > 0 {
				c := pick(w, sw.dialled...)
				sw.holdUp(pick(w, c, c.other), length)
			}
		})
		move()
	case 2: // Appends, releases and Syncs.
		r.at(pick(w, claimCommitted, handoffStateArrived, successorRuns, checkpointCommitted), func() {
			w.upset(storeGivesUp)
			pick(w, r.Owner(), r.previous()).shards.holdUp(length)
		})
		pick(w, move, func() {})()
	default:
		w.Inject()
	}
}
