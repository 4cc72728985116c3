package seeded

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

// Strain draws a slow process, a full link or a partition, or else one of the plain faults.
func (w *World) Strain() {
	r, length := pick(w, w.Rooms...), 100*ms+w.upTo(pick(w, time.Second, 5*time.Second))
	if r.Claim == nil {
		return
	}
	faults := []func(){
		func() { r.Owner().slow(length) },
		func() { pick(w, w.Gateways...).slow(length) },
		func() { w.Store.slow(length) },
		func() { r.fillLinks(length) },
		func() { w.partition(length) },
	}
	fault := pick(w, faults...)
	switch w.random.IntN(4) {
	case 0:
		w.Inject()
	case 1:
		r.at(pick(w, steps...), fault)
		pick(w, r.Owner().Drain, r.Owner().Kill)()
	default:
		fault()
	}
}

// slowDown has a process take up to cost for each event, and calls during until it has caught up.
func (w *World) slowDown(p *process, cost, length time.Duration, during func()) {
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

func (sw *Worker) slow(length time.Duration) {
	cost := pick(sw.w, ms/2, 2*ms, 10*ms)
	sw.w.slowDown(&sw.process, cost, length, func() {
		sw.injure(fmt.Sprint("takes up to ", sw.cost, " for each event"), length)
		sw.w.troubleRooms(length, func(r *Room) bool { return r.Claim != nil && (r.Owner() == sw || r.previous() == sw) })
	})
}

// slow excuses no gap by itself: media does not pass through a gateway.
func (g *Gateway) slow(length time.Duration) {
	g.w.slowDown(&g.process, pick(g.w, 2*ms, 10*ms, 50*ms), length, func() {
		g.w.tell("%s takes up to %v for each event", g.shards.hello.Gateway, g.cost)
		g.w.upset(length)
		g.strained = max(g.strained, g.w.Now+length)
	})
}

func (s *Store) slow(length time.Duration) {
	s.slowness = pick(s.w, 50*ms, 200*ms, 600*ms)
	s.w.tell("commits take up to %v, for %v", s.slowness, length)
	s.w.upset(length + s.slowness)
	s.w.strained = max(s.w.strained, s.w.Now+length)
	s.w.after(length, nil, func() { s.slowness = 0 })
}

// fillLinks backs the room's flow up on its owner's links to the gateways, one way, so that it takes
// a time to clear. Other rooms on those links have no excuse.
func (r *Room) fillLinks(length time.Duration) {
	const backlog, size = 2 * link.RoomBudget, 2 << 10
	w, sw, toWorker := r.w, r.Owner(), r.w.chance(0.3)
	w.tell("%s fills the links of %s for %v (toward it: %v)", r.name, sw.Name, length, toWorker)
	w.upset(length)
	r.strained = max(r.strained, w.Now+length)
	// It is of no session, and has only a field that nobody knows.
	filler := &clusterpb.ToWorker{}
	filler.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, size)))
	for _, g := range w.Gateways {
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
func (w *World) partition(length time.Duration) {
	if w.Now <= w.heals {
		return
	}
	w.heals = w.Now + length
	w.tell("a partition begins, for %v", length)
	w.upset(length)
	for _, sw := range w.Workers {
		sw.far = sw.healthy() && w.chance(0.4)
		if sw.far {
			sw.Isolate(length)
		}
	}
	for _, g := range w.Gateways {
		// A gateway may also keep the store, and lose only the workers that have it.
		g.far = w.chance(0.5)
		if g.far && w.chance(0.7) {
			g.Isolate(length)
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
func (w *World) missWorkers(giveUp bool) {
	for _, g := range w.Gateways {
		for _, sw := range w.Workers {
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
func (c *Client) strained() time.Duration {
	return max(c.w.strained, c.gateway.strained, c.room.strained)
}

func (w *World) troubleRooms(length time.Duration, among func(*Room) bool) {
	for _, r := range w.Rooms {
		if among(r) {
			r.trouble(w.Now + length)
		}
	}
}

// exempt reports a client, which reaches both sides of a partition, or the store, which has its own model.
func (w *World) exempt(p *process) bool {
	return p == &w.Store.process || slices.ContainsFunc(w.clients, func(c *Client) bool { return p == &c.process })
}
