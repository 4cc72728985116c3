package worker

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"github.com/pion/dtls/v3/pkg/crypto/selfsign"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/memory"
	"github.com/lanternwork/lantern/internal/ops"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/internal/webhook"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	heartbeatInterval = 25 * time.Millisecond
	// A stopping worker waits this long with no rooms, for any that the store
	// gave it before it heard.
	stopLinger = 200 * time.Millisecond
)

// Config describes a worker.
type Config struct {
	Name, Host, Zone, Build string
	Credentials             *credentials.Set
	// Shards holds each shard's store addresses.
	Shards [][]string
	// Listen is for gateways and other workers, which dial Advertise if it is set.
	Listen, Advertise string
	// Loop i binds Media's port plus i, or a free one if that is 0. Clients are
	// told MediaAdvertise, or else Media's own address.
	Media          netip.AddrPort
	MediaAdvertise []netip.Addr
	Loops          int
	// Capacity is the most participants that the worker takes.
	Capacity int
	Ops      string
	// Webhooks may be nil.
	Webhooks *webhook.Sender
}

// Run serves until ctx ends, and then until every room has been drained away.
func Run(ctx context.Context, cfg Config) error {
	// Everything must go on working during the drain.
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	var background sync.WaitGroup
	defer background.Wait()
	defer end()

	// Huge pages also shorten a kill: the kernel frees a process's pages before
	// it closes its sockets, and only then does the store hear of it.
	heap := memory.PreferHugePages(2 << 30)
	w, err := newWorker(cfg.Name, cfg.Credentials)
	if err != nil {
		return err
	}
	w.webhooks = cfg.Webhooks
	background.Go(func() { heap.Tend(life, w.takeovers) })
	if err := w.openLoops(life, cfg, &background); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", cfg.Listen)
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }()
	self := &logpb.Worker{Id: rand.Uint64() | 1, Name: cfg.Name, Address: cfg.Advertise}
	if self.Address == "" {
		bound := listener.Addr().(*net.TCPAddr)
		if bound.IP.IsUnspecified() {
			return fmt.Errorf("others cannot dial %s: listen on one address, or give --advertise", bound)
		}
		self.Address = bound.String()
	}

	w.launch = func(o *owner) { background.Go(func() { o.run(life) }) }
	w.fetchHandoffState = func(o *owner, claim *logpb.Claim) {
		background.Go(func() { fetchHandoffState(life, o, claim, cfg.Credentials.ClientTLS(credentials.Worker)) })
	}
	// The callbacks take w.mu before they use w.store, so they wait for it to be set.
	w.mu.Lock()
	stores := shards.Dial(life, shards.Config{
		Shards: cfg.Shards, TLS: cfg.Credentials.ClientTLS(credentials.Store),
		Hello:    &clusterpb.Hello{Worker: self, Version: room.Version, Build: cfg.Build, Host: cfg.Host, Zone: cfg.Zone},
		OnLeader: w.sync, OnMessage: w.fromStore,
	})
	w.store, w.shards = stores, stores.Count()
	w.mu.Unlock()
	background.Go(func() { link.Serve(life, listener, cfg.Credentials.ServerTLS(), w.serve) })

	if err := ops.Serve(life, cfg.Ops, func() bool { return ctx.Err() == nil && allAvailable(stores) }); err != nil {
		return err
	}
	slog.Info("worker started", "name", cfg.Name, "address", self.Address, "media", w.loops[0].addresses, "loops", cfg.Loops)
	w.beat(ctx, stores, cfg.Capacity)
	slog.Info("worker drained", "name", cfg.Name)
	return nil
}

func newWorker(name string, keys sealer) (*worker, error) {
	// No successor needs this certificate: it takes the SRTP keys from the log.
	certificate, err := selfsign.GenerateSelfSigned()
	if err != nil {
		return nil, err
	}
	fingerprint, start := sha256.Sum256(certificate.Certificate[0]), time.Now()
	return &worker{
		name: name, keys: keys, certificate: certificate, fingerprint: fingerprint[:],
		admissionQueue: newAdmissionQueue(runtime.GOMAXPROCS(0)),
		now:            func() time.Duration { return time.Since(start) },
		takeovers:      make(chan struct{}, 1), smallPrecopy: smallPrecopy,
		owners: map[string][]*owner{}, started: map[string]uint64{}, early: map[string][]earlyAttach{},
	}, nil
}

func allAvailable(stores *shards.Set) bool {
	for shard := range stores.Count() {
		if !stores.Available(shard) {
			return false
		}
	}
	return true
}

// beat sends heartbeats until ctx has ended and no room is left.
func (w *worker) beat(ctx context.Context, stores *shards.Set, capacity int) {
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	var busyAt time.Duration
	for range ticker.C {
		now := w.now()
		heartbeat := &clusterpb.Heartbeat{Stopping: ctx.Err() != nil, Rooms: uint32(w.rooms()), Capacity: uint32(capacity)}
		if !heartbeat.Stopping || heartbeat.Rooms > 0 {
			busyAt = now
		} else if now-busyAt > stopLinger {
			return
		}
		w.expire()
		healthy := true
		for _, l := range w.loops {
			healthy = healthy && l.progressing(now)
			heartbeat.Participants += uint32(l.people.Load())
			heartbeat.Load += l.pressure() / float32(len(w.loops))
		}
		observeLoad(heartbeat)
		if healthy {
			stores.Broadcast(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Heartbeat{Heartbeat: heartbeat}})
		}
		w.admissionQueue.beat(heartbeat.Load)
	}
}

// serve runs a link from a gateway, or from a successor that wants a handoff state.
func (w *worker) serve(c *link.Conn) {
	switch credentials.PeerRole(c.State()) {
	case credentials.Gateway:
		w.serveGateway(c)
	case credentials.Worker:
		w.serveSuccessor(c)
	default:
	}
}
