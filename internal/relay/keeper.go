package relay

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/relay/flows"
	"github.com/lanternwork/lantern/internal/relay/tunnel"
	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// maxQueued bounds the announcements that wait. Workers repeat them.
const maxQueued = 4096

// keeper makes all changes to the table, one at a time. Its caller must not hold the relay's lock.
type keeper struct {
	relay         *relay
	mu            sync.Mutex
	announcements chan udp.Datagram
	complaints    rate.Sometimes
}

func newKeeper(r *relay) *keeper {
	return &keeper{
		relay: r, announcements: make(chan udp.Datagram, maxQueued),
		complaints: rate.Sometimes{Interval: time.Minute},
	}
}

// hear queues a datagram from the workers' side that carries no packet. It never blocks.
func (k *keeper) hear(d *udp.Datagram) {
	select {
	case k.announcements <- udp.Datagram{Data: bytes.Clone(d.Data), From: d.From, To: d.To}:
	default:
		dropsBacklog.Inc()
	}
}

func (k *keeper) run(ctx context.Context) {
	for sweeps := time.Tick(time.Second); ; {
		select {
		case d := <-k.announcements:
			waiting := []udp.Datagram{d}
			for range len(k.announcements) {
				waiting = append(waiting, <-k.announcements)
			}
			k.announce(waiting...)
		case <-sweeps:
			k.sweep()
		case <-ctx.Done():
			return
		}
	}
}

// change runs f while no packet is on its way through the relay.
func (k *keeper) change(f func()) {
	k.relay.mu.Lock()
	defer k.relay.mu.Unlock()
	f()
}

func (k *keeper) open(d udp.Datagram) []*clusterpb.Flow {
	for _, key := range k.relay.Keys {
		if announcement := key.Open(d.Data); announcement != nil {
			return announcement.Flows
		}
	}
	dropsUnsealed.Inc()
	k.complaints.Do(func() {
		slog.Warn("cannot open an announcement: workers' --relay-secret-file must hold a secret of this relay's", "from", d.From)
	})
	return nil
}

// announce takes some announcements together, so that a takeover's many stop the loops only a few times.
func (k *keeper) announce(datagrams ...udp.Datagram) {
	type announced struct {
		flow *clusterpb.Flow
		from udp.Path
	}
	var all, news []announced
	for _, d := range datagrams {
		for _, flow := range k.open(d) {
			all = append(all, announced{flow, d.Path()})
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	r, now := k.relay, k.relay.now()
	for _, a := range all {
		if !r.table.Refresh(a.flow, a.from, now) {
			news = append(news, a)
		}
	}
	if len(news) > 0 {
		k.change(func() {
			// The last packets of a drained owner came before its successor's announcement, but to other sockets.
			if slices.ContainsFunc(news, func(a announced) bool { return a.flow.Seeking }) { //mutant:relay-catch-up
				actor.Together(r.loops, func(_ int, l *loop) { l.catchUp() })
			}
			for _, a := range news {
				r.table.Announce(a.flow, a.from, now)
			}
		})
	}
	for _, a := range all {
		if header, port, ok := r.table.Answer(a.flow, a.from, now); ok {
			k.answer(a.from, header, port)
		}
	}
}

// answer says nothing for another relay's port.
func (k *keeper) answer(to udp.Path, header tunnel.Header, port uint16) {
	for _, l := range k.relay.loops {
		if header.Superseded() || l.workers.Addr().Port() == port { //mutant:relay-same-port
			if l.workers.SendNow(to, header.Append(nil)) != nil {
				dropsRefused.Inc()
			}
			return
		}
	}
}

// admit adds the sender of an authentic check to its flow, and reports whether it belongs to that now.
func (k *keeper) admit(from tunnel.Client, stream flows.Stream, check flows.Check) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	r := k.relay
	verdict := r.table.Judge(from, stream, check, r.now())
	if verdict == flows.Newcomer {
		k.change(func() { r.table.Admit(from, stream, check) })
	}
	return verdict != flows.Refused
}

// dismiss forgets a stream that has ended.
func (k *keeper) dismiss(from tunnel.Client, stream flows.Stream) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if table := k.relay.table; table.Has(from, stream) {
		k.change(func() { table.Dismiss(from) })
	}
}

func (k *keeper) sweep() {
	k.mu.Lock()
	defer k.mu.Unlock()
	r, now := k.relay, k.relay.now()
	census := r.table.Due(now)
	flowsAnnounced.Set(float64(census.Announced))
	flowsCarried.Set(float64(census.Carried))
	if len(census.Due) > 0 {
		k.change(func() { r.table.Expire(census.Due, now) })
	}
}
