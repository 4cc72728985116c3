package load

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
)

// room plays one room. Each seat has one person at a time, and the first seats
// have the cameras and microphones.
type room struct {
	g      *generator
	plan   scenario.Room
	group  *scenario.Group
	record *check.Room
	timers *timers
	sizes  []int // Of a camera's layers.
	// cameraBitrate is the sum over those layers.
	cameraBitrate int
	// readDelay is how long datagrams may wait; see inbox.
	readDelay time.Duration
	// absences are the faults that take its people off the network.
	absences []scenario.Fault
	// blocked has the addresses that they cannot exchange datagrams with.
	blocked atomic.Pointer[[]netip.AddrPort]

	// known is kept only if some of its people speak LiveKit's protocol.
	known witness

	// mu guards the rest. A client's callbacks never take it: they go through after.
	mu     sync.Mutex
	random *rand.Rand
	begun  bool
	silent bool // It has no media.
	seats  []*person
	people []*person  // With a client that has not ended.
	videos []*capture // Those that can be watched.
	floor  []*capture // The talkers.
}

func (g *generator) newRoom(plan scenario.Room) *room {
	group := &g.job.Scenario.Groups[plan.Group]
	r := &room{
		g: g, plan: plan, group: group, record: g.record.NewRoom(plan),
		sizes: frameSizes(group.Media), readDelay: readDelayOf(g.job.Scenario, group), silent: plan.Media.Kind == scenario.None,
		random: rand.New(rand.NewPCG(plan.Seed, ^uint64(0))),
		seats:  make([]*person, plan.Size), floor: make([]*capture, plan.Talkers),
	}
	for _, rate := range group.Media.Bitrates() {
		r.cameraBitrate += rate
	}
	r.blocked.Store(new([]netip.AddrPort))
	r.known.waiting = map[string][]func(uint32){}
	for _, fault := range g.job.Scenario.Faults {
		if fault.Do == scenario.Away && fault.Target.Group == group.Name {
			r.absences = append(r.absences, fault)
		}
	}
	return r
}

// back returns the first moment, from a time on, at which signalling gets through, or media.
func (r *room) back(at time.Duration, media bool) time.Duration {
	for _, fault := range r.absences {
		if from := r.g.record.Measured().From + fault.At; at >= from && at < from+fault.For && (fault.MediaToo || !media) {
			return r.back(from+fault.For, media)
		}
	}
	return at
}

// blocks reports whether a datagram to or from a worker is lost.
func (r *room) blocks(worker netip.AddrPort, at time.Duration) bool {
	return slices.Contains(*r.blocked.Load(), worker) || r.back(at, true) > at
}

// catchUp comes before anything that ends the wait for a stream, so that the wait is not overstated.
func (r *room) catchUp() {
	for _, p := range r.people {
		p.catchUp()
	}
}

// after runs f under the room's lock after a wait, unless the run has stopped by then.
func (r *room) after(wait time.Duration, f func()) {
	r.timers.after(wait, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.g.playing.Err() == nil {
			f()
		}
	})
}

// begin starts what happens in measured time.
func (r *room) begin() {
	r.begun = true
	start := r.g.record.Measured().From
	if joins := r.group.Joins; joins != nil {
		// Given their number, the arrivals of a Poisson process are uniform.
		random := rand.New(rand.NewPCG(r.plan.Seed, ^uint64(1)))
		times := make([]time.Duration, len(r.seats))
		for i := range times {
			times[i] = start + between(joins.At, joins.At+joins.Over, random)
		}
		slices.Sort(times)
		for seat, at := range times {
			r.after(at-r.g.now(), func() { r.arrive(seat, 0) })
		}
	}
	for _, p := range r.people {
		if p.joined {
			p.startHabits()
		}
	}
	for place := range r.floor {
		r.takeTurns(place, start+between(0, longestTurn, r.random))
	}
}

// wake gives a silent room its group's media.
func (r *room) wake() {
	if !r.silent || r.group.Media.Kind == scenario.None {
		return
	}
	r.silent = false
	r.record.Wake(r.g.now())
	for _, c := range r.videos {
		c.start(0)
	}
	for _, p := range r.people {
		if p.joined && !p.leaving {
			p.plugInMicrophone()
		}
	}
}

// census counts the room. It holds the lock throughout, so that nobody is
// missed between one wait and the next.
func (r *room) census() Census {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.catchUp()
	status := r.record.Status(r.g.now())
	c := Census{
		Participants: status.Participants, Unsettled: status.Unsettled, Example: status.Example,
		Packets: status.Packets, Changes: status.Changes, Gateways: status.Gateways,
	}
	if status.Participants > 0 {
		busiest := slices.MaxFunc(slices.Sorted(maps.Keys(c.Gateways)), func(a, b string) int { return c.Gateways[a] - c.Gateways[b] })
		c.Rooms = map[string]RoomCensus{r.plan.Name: {status.Participants, status.Worker, busiest}}
	}
	starting := 0
	for _, p := range r.seats {
		if p == nil && r.group.Joins == nil || p != nil && p.starting() {
			starting++
		}
	}
	if starting > c.Unsettled {
		c.Unsettled, c.Example = starting, r.plan.Name+" has people who have yet to arrive or to publish"
	}
	return c
}

func (p *person) starting() bool {
	waits := func(c *capture) bool { return c != nil && c.source == nil }
	return !p.leaving && (!p.joined && !p.record.TurnedAway() || slices.ContainsFunc(p.videos, waits) || waits(p.microphone))
}
