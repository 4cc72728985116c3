package relay

import (
	"bytes"
	"context"
	"log/slog"
	"net/netip"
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
	peers         peers
}

func newKeeper(r *relay) *keeper {
	return &keeper{
		relay: r, announcements: make(chan udp.Datagram, maxQueued),
		complaints: rate.Sometimes{Interval: time.Minute}, peers: peers{named: map[netip.AddrPort]time.Duration{}},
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
	for sweeps, rounds := time.Tick(time.Second), time.Tick(tunnel.Interval); ; {
		select {
		case d := <-k.announcements:
			waiting := []udp.Datagram{d}
			for range len(k.announcements) {
				waiting = append(waiting, <-k.announcements)
			}
			k.announce(waiting...)
		case <-sweeps:
			k.sweep()
		case <-rounds:
			k.tellPeers()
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

// open returns an announcement and the key that it was sealed with, or nil.
func (k *keeper) open(d udp.Datagram) (*clusterpb.Announcement, tunnel.Key) {
	for _, key := range k.relay.Keys {
		if announcement := key.Open(d.Data); announcement != nil {
			return announcement, key
		}
	}
	dropsUnsealed.Inc()
	k.complaints.Do(func() {
		slog.Warn("cannot open an announcement: workers' --relay-secret-file must hold a secret of this relay's", "from", d.From)
	})
	return nil, tunnel.Key{}
}

// announce takes some announcements together, so that a takeover's many stop the loops only a few times.
func (k *keeper) announce(datagrams ...udp.Datagram) {
	type announced struct {
		flow *clusterpb.Flow
		from udp.Path
	}
	var all, news []announced
	var successions []*clusterpb.Flow
	k.mu.Lock()
	defer k.mu.Unlock()
	r, now := k.relay, k.relay.now()
	for _, d := range datagrams {
		announcement, key := k.open(d)
		for _, flow := range announcement.GetFlows() {
			all = append(all, announced{flow, d.Path()})
		}
		successions = append(successions, announcement.GetSucceeded()...)
		k.peers.meet(announcement.GetRelays(), key, now)
	}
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
	if slices.ContainsFunc(successions, r.table.Behind) {
		k.change(func() { r.table.Succeed(successions, now) })
	}
	for _, a := range all {
		if header, port, ok := r.table.Answer(a.flow, a.from, now); ok {
			k.answer(a.from, header, port)
		}
	}
}

// resume follows a pause, in which a successor may have reached a client through another relay. Word of that
// waits behind the old owner's packets, so it is taken first. A successor that is still seeking has sent nothing, and can wait its turn.
func (k *keeper) resume() {
	k.mu.Lock()
	defer k.mu.Unlock()
	r := k.relay
	k.change(func() {
		if !slices.ContainsFunc(r.loops, func(l *loop) bool { return l.holding }) {
			return
		}
		actor.Together(r.loops, func(_ int, l *loop) {
			l.holding = true
			l.catchUp()
		})
		for _, d := range r.loops[0].held {
			if _, _, isPacket := tunnel.Parse(d.Data); isPacket {
				continue
			}
			announcement, _ := k.open(d)
			for _, flow := range announcement.GetFlows() {
				if !flow.Seeking {
					r.table.Announce(flow, d.Path(), r.now())
				}
			}
			r.table.Succeed(announcement.GetSucceeded(), r.now())
		}
		actor.Together(r.loops, func(_ int, l *loop) { l.release() })
	})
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
