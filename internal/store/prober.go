package store

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/liveness"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

var ping = &clusterpb.FromStore{Kind: &clusterpb.FromStore_Ping{Ping: &clusterpb.Ping{}}}

// probe asks workers over UDP whether they are running, and suspects on their links too,
// until ctx ends. The leader also tells its cell's workers whom to be watched by.
func (n *node) probe(ctx context.Context, prober *liveness.Prober) {
	var nextWatches time.Time
	for rest := time.NewTimer(0); ; {
		select {
		case <-rest.C:
		case <-n.observer.silenceReported:
		case <-ctx.Done():
			return
		}
		now := time.Now()
		probes := n.observer.probe(now, prober)
		rest.Reset(probes.Rest)
		if m := n.links.nodeState.member.Load(); m != nil && probes.Overdue > 0 {
			m.Raft().Hurry(probes.Overdue)
		}
		messages := map[uint64]*clusterpb.FromStore{}
		if now.After(nextWatches) && n.links.nodeState.leader() == n.cfg.Member.Name {
			nextWatches, messages = now.Add(health.ProbeEvery/2), n.observer.watches(now)
		}
		for _, id := range probes.Ping {
			messages[id] = ping
		}
		n.links.peers.sendToWorkers(messages)
	}
}

func (w *observer) probe(now time.Time, prober *liveness.Prober) health.Probes {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !prober.Receive(w.w.Answered) {
		return health.Probes{Rest: time.Millisecond}
	}
	probes := w.w.Probe(now)
	for _, target := range probes.UDP {
		prober.Probe(now, target.Worker, target.Address)
	}
	prober.Flush()
	suspicions.Add(float64(len(probes.Suspects)))
	if probes.Alarm {
		signal(w.alarm)
	}
	return probes
}

func (w *observer) watches(now time.Time) map[uint64]*clusterpb.FromStore {
	w.mu.Lock()
	defer w.mu.Unlock()
	messages := map[uint64]*clusterpb.FromStore{}
	for id, observers := range w.w.Watches(now) {
		watch := &clusterpb.Watch{}
		for _, o := range observers {
			watch.Observers = append(watch.Observers, o.Address.String())
		}
		messages[id] = &clusterpb.FromStore{Kind: &clusterpb.FromStore_Watch{Watch: watch}}
	}
	return messages
}

// resolve finds a worker's UDP address. One that cannot be found is never probed, and stays under the slow rules.
func (w *observer) resolve(hello *clusterpb.Hello) {
	address, err := net.ResolveUDPAddr("udp", hello.GetWorker().GetAddress())
	if err != nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.w.Resolved(hello.GetWorker().GetId(), netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), address.AddrPort().Port()))
}

func (w *observer) silence(observer uint64, report *clusterpb.Silence) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.w.Reported(time.Now(), observer, report)
	signal(w.silenceReported)
}

func (ps *peers) sendToWorkers(messages map[uint64]*clusterpb.FromStore) {
	if len(messages) == 0 {
		return
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for p := range ps.all {
		if m := messages[p.Hello.GetWorker().GetId()]; m != nil {
			p.Send(m)
		}
	}
}
