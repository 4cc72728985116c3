package worker

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/media/handshake"
	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/internal/memory"
	"github.com/lanternwork/lantern/internal/ops"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/internal/storeid"
	"github.com/lanternwork/lantern/internal/usage"
	"github.com/lanternwork/lantern/internal/webhook"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// Config describes a worker.
type Config struct {
	Name, Host, Zone, Build string
	Credentials             *credentials.Set
	// Shards holds each shard's store addresses.
	Shards [][]string
	// StoreIDs is shards.Config.IDs.
	StoreIDs []storeid.ID
	// Listen is for gateways and other workers, which dial Advertise if it is set.
	Listen, Advertise string
	// Loop i binds Media's port plus i, or a free one if that is 0. Clients are
	// told MediaAdvertise, or else Media's own address.
	Media          netip.AddrPort
	MediaAdvertise []netip.Addr
	Loops          int
	// Capacity is the most participants that the worker takes.
	Capacity int
	// Bandwidth is the bits a second that the worker may use each way, or 0 for no limit.
	Bandwidth float64
	Ops       string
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
	loaders := newLoaders(runtime.GOMAXPROCS(0), background.Go)
	w.webhooks = cfg.Webhooks
	background.Go(func() { heap.Tend(life, w.takeovers) })
	if err := w.plane.Listen(life, plane.Ports{First: cfg.Media, Loops: cfg.Loops, Advertise: cfg.MediaAdvertise}, &background); err != nil {
		return err
	}
	if err := checkAdvertise(ctx, cfg); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", cfg.Listen)
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }()
	self := &logpb.Worker{Id: w.id, Name: cfg.Name, Address: cfg.Advertise, SharesLinks: true}
	if self.Address == "" {
		bound := listener.Addr().(*net.TCPAddr)
		if bound.IP.IsUnspecified() {
			return fmt.Errorf("others cannot dial %s: listen on one address, or give --advertise", bound)
		}
		self.Address = bound.String()
	}

	w.background = loaders.add
	w.launch = func(o *owner) {
		loaders.add(func() {
			if o.step() {
				background.Go(func() { o.run(life) })
			}
		})
	}
	defer actor.Watch("a room's owner", &w.oldestTurn, ownerPatience)()
	w.dialWorker = func(l *handoffLink) {
		background.Go(func() { l.dial(life, cfg.Credentials.ClientTLS(credentials.Worker)) })
	}
	w.viaGateway = func(m *clusterpb.Evictions) { w.keepalives.carry(w, m) }
	// The callbacks take w.mu before they use w.store, so they wait for it to be set.
	var stores *shards.Set
	agent := w.newAgent(func(m *clusterpb.ToStore) { stores.Broadcast(m) })
	heart := &heart{worker: w, agent: agent, capacity: uint32(cfg.Capacity), pinged: make(chan struct{}, 1)}
	heart.load.cpu.Limit, heart.load.bandwidth.Limit = usage.Cores(), cfg.Bandwidth
	heart.heavyCapacity = heavyCapacity(cfg.Loops, heart.load.cpu.Limit, cfg.Bandwidth)
	w.mu.Lock()
	stores = shards.Dial(life, shards.Config{
		Shards: cfg.Shards, IDs: cfg.StoreIDs, TLS: cfg.Credentials.ClientTLS(credentials.Store),
		Hello:    &clusterpb.Hello{Worker: self, Build: cfg.Build, Host: cfg.Host, Zone: cfg.Zone, Prepares: true, PullsHistory: true, AnswersProbes: true},
		OnLeader: w.sync, OnMessage: heart.fromStore, OnList: w.relist,
	})
	w.store = stores
	w.mu.Unlock()
	background.Go(func() { w.keepalives.run(life, w) })
	background.Go(func() { link.Serve(life, listener, cfg.Credentials.ServerTLS(), w.serve) })

	background.Go(func() { runAgent(life, agent, listener.Addr().(*net.TCPAddr).AddrPort()) })
	if err := ops.Start(life, ops.Config{Role: "worker", Address: cfg.Ops, Ready: func() error { return heart.ready(stores) }}); err != nil {
		return err
	}
	slog.Info("worker started", "name", cfg.Name, "address", self.Address, "media", w.plane.Addresses(), "loops", cfg.Loops)
	defer context.AfterFunc(ctx, func() { w.stopping.Store(true) })()
	heart.run(stores)
	slog.Info("worker drained", "name", cfg.Name)
	return nil
}

func newWorker(name string, keys room.Sealer) (*worker, error) {
	start := time.Now()
	w := &worker{
		id: rand.Uint64() | 1, name: name, keys: keys,
		admissionQueue: newAdmissionQueue(runtime.GOMAXPROCS(0)),
		now:            func() time.Duration { return time.Since(start) },
		wall:           time.Now,
		takeovers:      make(chan struct{}, 1), smallPrecopy: smallPrecopy,
		owners: map[string][]*owner{}, started: map[string]uint64{}, early: map[string][]earlySessions{},
		preparations: map[string]*preparation{},
	}
	w.handoffLinks.worker, w.evictions = w, evictions{worker: w, inbox: actor.NewMailbox[func()]()}
	dtls, err := handshake.NewServer(w.admissionQueue.turn)
	if err != nil {
		return nil, err
	}
	w.plane, w.fingerprint = plane.New(w.now, dtls), dtls.Fingerprint
	return w, nil
}

// serve runs a link from a gateway, or from a worker that rooms are drained to.
func (w *worker) serve(c *link.Conn) {
	switch credentials.PeerRole(c.State()) {
	case credentials.Gateway:
		w.serveGateway(c)
	case credentials.Worker:
		w.serveSuccessor(c)
	default:
	}
}
