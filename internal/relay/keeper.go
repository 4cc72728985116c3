package relay

import (
	"bytes"
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwork/lantern/internal/relay/flows"
	"github.com/lanternwork/lantern/internal/relay/tunnel"
	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// maxQueued bounds each of the keeper's queues. Workers and clients both try again.
const maxQueued = 4096

// keeper is the one goroutine that changes the table.
type keeper struct {
	relay *relay
	// Clients have a queue of their own, so that they cannot hold up a handoff.
	announcements chan udp.Datagram
	errands       chan func()
	complaints    rate.Sometimes
}

// arrival is a packet of a client's that no loop passes on.
type arrival struct {
	from   tunnel.Client
	local  netip.Addr
	stream flows.Stream
	check  flows.Check
	packet []byte
}

func newKeeper(r *relay) *keeper {
	return &keeper{
		relay: r, announcements: make(chan udp.Datagram, maxQueued), errands: make(chan func(), maxQueued),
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

// offer queues the check of a new UDP address. It never blocks.
func (k *keeper) offer(a arrival) {
	select {
	case k.errands <- func() { k.admit(&a) }:
	default:
		dropsBacklog.Inc()
	}
}

// ask has the keeper answer a question, and returns false if ctx ends first.
func (k *keeper) ask(ctx context.Context, question func() bool) bool {
	answer := make(chan bool, 1)
	select {
	case k.errands <- func() { answer <- question() }:
	case <-ctx.Done():
	}
	select {
	case yes := <-answer:
		return yes
	case <-ctx.Done():
		return false
	}
}

func (k *keeper) run(ctx context.Context) {
	for sweeps := time.Tick(time.Second); ; {
		select {
		case d := <-k.announcements:
			k.announce(d)
		case errand := <-k.errands:
			errand()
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

func (k *keeper) announce(d udp.Datagram) {
	r, now, announced := k.relay, k.relay.now(), k.open(d)
	news := slices.DeleteFunc(slices.Clone(announced), func(f *clusterpb.Flow) bool { return r.table.Refresh(f, d.Path(), now) })
	if len(news) > 0 {
		k.change(func() {
			// The last packets of a drained owner came before its successor's announcement, but maybe to another socket.
			for _, l := range r.loops {
				l.catchUp() //mutant:relay-catch-up
			}
			for _, f := range news {
				r.table.Announce(f, d.Path(), now)
			}
		})
	}
	for _, f := range announced {
		if header, ok := r.table.Answer(f, d.Path(), now); ok && r.workers.SendNow(d.Path(), header.Append(nil)) != nil {
			dropsRefused.Inc()
		}
	}
}

// admit adds the sender of an authentic check to its flow, and passes the check on.
func (k *keeper) admit(a *arrival) (admitted bool) {
	r := k.relay
	// Copies of a check may have queued up, and anybody with a flow can ask for another's address. Neither stops the loops.
	switch r.table.Judge(a.from, a.stream, a.check, r.now()) {
	case flows.Refused:
		dropsNoFlow.Inc()
		return false
	case flows.Newcomer:
		k.change(func() { r.table.Admit(a.from, a.stream, a.check) })
	}
	r.sendUp(a)
	return true
}

func (k *keeper) sweep() {
	r, now := k.relay, k.relay.now()
	census := r.table.Due(now)
	flowsAnnounced.Set(float64(census.Announced))
	flowsCarried.Set(float64(census.Carried))
	if len(census.Due) > 0 {
		k.change(func() { r.table.Expire(census.Due, now) })
	}
}
