package owner

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// ReachTimeout is how long a client may have its route and still need a drain's relay. After that, it cannot use the route.
	ReachTimeout = 2 * time.Second
	// One person's firewall says nothing about a worker.
	minStranded = 2
)

var errUnreached = errors.New("the people who were moved to this worker cannot reach its media address: check --media-advertise and the firewall")

// Census adds up what a worker's owners have counted.
type Census struct {
	ended, large, stranded, unreached atomic.Int32
	// reached counts the transports that have ever reached the worker.
	reached atomic.Int64
	// inUse is when a room last had a session, media or a relay, on the worker's clock.
	inUse atomic.Int64
	// unreachableAt is one more than what reached was when the worker was found unreachable, or 0.
	unreachableAt atomic.Int64
}

// headcount is one owner's part of the census.
type headcount struct {
	// These are 1 for a room that has ended, or is large.
	ended, large int32
	// stranded people have their route, and media only through a drain's relay.
	// unreached ones have long had a route, and no media connection over it.
	stranded, unreached int32
}

// count brings the owner's part of the census up to date.
func (o *Owner) count(now time.Duration) {
	var h headcount
	var absent uint32
	c := &o.host.Census
	if o.state != nil && o.state.Ended() && o.phase != Stopped {
		h.ended = 1
	}
	if o.phase == Running {
		if len(o.people) >= placement.LargeRoom {
			h.large = 1
		}
		for _, p := range o.people {
			o.countPerson(&h, p, now)
			if len(p.sessions) == 0 && now-max(p.lastSign(), o.since) > TickInterval {
				absent++
			}
		}
	}
	o.absent.Store(absent)
	o.lasting.Store(o.phase == Running && (o.state.Saved() != nil || o.state.HasRemovals()))
	if o.inUse(now) {
		c.inUse.Store(int64(o.host.Now()))
	}
	c.ended.Add(h.ended - o.counted.ended)
	c.large.Add(h.large - o.counted.large)
	c.stranded.Add(h.stranded - o.counted.stranded)
	c.unreached.Add(h.unreached - o.counted.unreached)
	o.counted = h
}

// Absent returns how many people in the roster have neither signalling nor media. Any goroutine may call it.
func (o *Owner) Absent() uint32 { return o.absent.Load() }

// Lasting reports whether the room has saved settings or removals, which outlive its meetings. Any goroutine may call it.
func (o *Owner) Lasting() bool { return o.lasting.Load() }

func (o *Owner) inUse(now time.Duration) bool {
	if len(o.audience.sessions) > 0 || o.phase == Relaying {
		return true
	}
	for _, p := range o.people {
		if heard := p.peer.LastHeard(); heard != 0 && now-heard < 2*TickInterval {
			return true
		}
	}
	return false
}

func (o *Owner) countPerson(h *headcount, p *person, now time.Duration) {
	switch {
	case p.reached:
	case p.peer.Reached():
		p.reached = true
		o.host.Census.reached.Add(1)
	case len(p.sessions) > 0:
		// A client whose checks arrive has found this worker, even if it answers no nomination.
		_, checked := p.peer.Checks()
		stillRelayed := p.relayed && p.peer.LastHeard() > p.routed+ReachTimeout/2
		if checked == 0 && //mutant:checks-arrive
			now-p.routed > ReachTimeout && stillRelayed {
			h.stranded++
		}
	}
	if relayedOnly := p.relayed && !p.reached && now-p.routed > noMediaAfter; len(p.sessions) > 0 && (relayedOnly || p.lacksMedia(now, o.storeUp())) {
		h.unreached++
	}
}

// Report fills in a heartbeat whose Rooms counts every owner. A worker that is found
// unreachable stays so after its rooms have left, until some client does reach it.
func (c *Census) Report(beat *clusterpb.Heartbeat) {
	reached, stranded := c.reached.Load(), int64(c.stranded.Load())
	switch was := c.unreachableAt.Load(); {
	case stranded >= minStranded && stranded > reached:
		c.unreachableAt.Store(reached + 1)
		if was == 0 {
			slog.Error("not ready", "error", errUnreached, "participants", stranded)
		}
	case was != 0 && reached >= was:
		c.unreachableAt.Store(0)
	}
	beat.Rooms -= min(uint32(c.ended.Load()), beat.Rooms)
	beat.LargeRooms, beat.Unreached = uint32(c.large.Load()), c.Reachable() != nil
	unreachedGauge.Set(float64(c.unreached.Load()))
}

// Reachable returns an error if clients have been found unable to reach the worker.
func (c *Census) Reachable() error {
	if c.unreachableAt.Load() != 0 {
		return errUnreached
	}
	return nil
}

// LastInUse returns when a room last had a session, media or a relay, on the worker's clock.
func (c *Census) LastInUse() time.Duration { return time.Duration(c.inUse.Load()) }
