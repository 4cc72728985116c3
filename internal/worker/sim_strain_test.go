package worker

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// gatewayGivesUp is the silence after which a gateway closes its link to a worker.
const gatewayGivesUp = 1200 * ms

// strain draws a slow process, a full link or a partition, or else one of the plain faults.
func (w *world) strain() {
	r, length := pick(w, w.rooms...), 100*ms+w.upTo(pick(w, time.Second, 5*time.Second))
	if r.claim == nil {
		return
	}
	faults := []func(){
		func() { r.owner().slow(length) },
		func() { pick(w, w.gateways...).slow(length) },
		func() { w.store.slow(length) },
		func() { r.fillLinks(length) },
		func() { w.partition(length) },
	}
	fault := pick(w, faults...)
	switch w.random.IntN(4) {
	case 0:
		w.inject()
	case 1:
		r.at(pick(w, steps...), fault)
		pick(w, r.owner().drain, r.owner().kill)()
	default:
		fault()
	}
}

// slowDown has a process take up to cost for each event, and calls during until it has caught up.
func (w *world) slowDown(p *process, cost, length time.Duration, during func()) {
	if p.cost > 0 {
		return
	}
	p.cost = cost
	during()
	w.after(length, nil, func() {
		p.cost = 0
		w.after(0, p, during)
	})
}

func (sw *simWorker) slow(length time.Duration) {
	cost := pick(sw.w, ms/2, 2*ms, 10*ms)
	sw.w.slowDown(&sw.process, cost, length, func() {
		sw.injure(fmt.Sprint("takes up to ", sw.cost, " for each event"), length)
		sw.w.troubleRooms(length, func(r *simRoom) bool { return r.claim != nil && (r.owner() == sw || r.previous() == sw) })
	})
}

// slow excuses no gap by itself: media does not pass through a gateway.
func (g *simGateway) slow(length time.Duration) {
	g.w.slowDown(&g.process, pick(g.w, 2*ms, 10*ms, 50*ms), length, func() {
		g.w.tell("%s takes up to %v for each event", g.shards.hello.Gateway, g.cost)
		g.w.upset(length)
		g.strained = max(g.strained, g.w.now+length)
	})
}

func (s *simStore) slow(length time.Duration) {
	s.slowness = pick(s.w, 50*ms, 200*ms, 600*ms)
	s.w.tell("commits take up to %v, for %v", s.slowness, length)
	s.w.upset(length + s.slowness)
	s.w.strained = max(s.w.strained, s.w.now+length)
	s.w.after(length, nil, func() { s.slowness = 0 })
}

// fillLinks backs the room's flow up on its owner's links to the gateways, one way, so that it takes
// a time to clear. Other rooms on those links have no excuse.
func (r *simRoom) fillLinks(length time.Duration) {
	const backlog, size = 2 * link.RoomBudget, 2 << 10
	w, sw, toWorker := r.w, r.owner(), r.w.chance(0.3)
	w.tell("%s fills the links of %s for %v (toward it: %v)", r.name, sw.name, length, toWorker)
	w.upset(length)
	r.strained = max(r.strained, w.now+length)
	// It is of no session, and has only a field that nobody knows.
	filler := &clusterpb.ToWorker{}
	filler.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, size)))
	for _, g := range w.gateways {
		c := g.links[sw]
		if !c.open() || c.rate+c.other.rate > 0 {
			continue
		}
		if !toWorker {
			c = c.other
		}
		c.rate = int(backlog * time.Second / length)
		for range backlog / size {
			c.SendFor(r.name, filler, 0)
		}
		w.after(length, nil, func() { c.rate = 0 })
	}
}

// partition puts any set of workers and gateways out of reach of the others and of the store.
func (w *world) partition(length time.Duration) {
	if w.now <= w.heals {
		return
	}
	w.heals = w.now + length
	w.tell("a partition begins, for %v", length)
	w.upset(length)
	for _, sw := range w.workers {
		if sw.far = sw.healthy() && w.chance(0.4); sw.far {
			sw.isolate(length)
		}
	}
	for _, g := range w.gateways {
		// A gateway may also keep the store, and lose only the workers that have it.
		if g.far = w.chance(0.5); g.far && w.chance(0.7) {
			g.isolate(length)
		}
		if g.far {
			g.strained = max(g.strained, w.heals)
		}
	}
	for at := 200 * ms; at < length; at += 100 * ms {
		w.after(at, nil, func() { w.missWorkers(at%gatewayGivesUp == 0) })
	}
}

// missWorkers has the gateways report the workers across the partition, and perhaps give up their links.
func (w *world) missWorkers(giveUp bool) {
	for _, g := range w.gateways {
		for _, sw := range w.workers {
			if sw.dead || sw.far == g.far {
				continue
			}
			sw.hurt = max(sw.hurt, w.heals)
			g.shards.Send(0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_ReachReport{ReachReport: &clusterpb.ReachReport{Worker: sw.self.Id, LinkLost: true}}})
			if giveUp {
				g.links[sw].Close()
			}
		}
	}
}

// strained is until when the store, the client's gateway or its room's links are strained.
func (c *simClient) strained() time.Duration {
	return max(c.w.strained, c.gateway.strained, c.room.strained)
}

func (w *world) troubleRooms(length time.Duration, among func(*simRoom) bool) {
	for _, r := range w.rooms {
		if among(r) {
			r.trouble(w.now + length)
		}
	}
}

// exempt reports a client, which reaches both sides of a partition, or the store, which has its own model.
func (w *world) exempt(p *process) bool {
	return p == &w.store.process || slices.ContainsFunc(w.clients, func(c *simClient) bool { return p == &c.process })
}
