// Package store runs one store node: a Raft member, a copy of the shard's
// rooms, an observer of the workers and, while the member leads, the log service.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/liveness"
	"github.com/lanternwork/lantern/internal/memory"
	"github.com/lanternwork/lantern/internal/ops"
	"github.com/lanternwork/lantern/internal/store/logfile"
	"github.com/lanternwork/lantern/internal/store/member"
	"github.com/lanternwork/lantern/internal/udp"
)

// defaultRetention is longer than a busy room keeps its history, so only idle
// rooms are ever copied forward.
const defaultRetention = 2 * time.Minute

// Config describes a node.
type Config struct {
	Member member.Config
	// Listen is the address for workers, gateways and tools.
	Listen string
	// Ops is the address for health checks and metrics, or empty.
	Ops string

	// retention is for tests, which cannot wait for the default.
	retention time.Duration
	// wallError lets tests set the node's wall clock wrong.
	wallError time.Duration
	// onClock gives tests the node's copy of the shard's clock.
	onClock func(*clock)
	// beforeLoad lets tests hold up a node that is about to load the rooms.
	beforeLoad func(*replica)
	// starvation lets tests keep the real machine out of the choice of a leader.
	starvation starvationMeter
	// beforeClose lets tests end the member as a crash would.
	beforeClose func(*member.Member)
}

// maxThreads is over twice what a leader needs at the peak. Each further one that
// idles is woken for a single message, which costs more than the message.
const maxThreads = 6

// Tune suits the process's runtime to a store node. The heap is mostly room
// logs, which hold no pointers, so collecting more often costs little. What costs
// is touching a page for the first time, and reaching a different one for each change.
func Tune(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxThreads {
		runtime.GOMAXPROCS(maxThreads)
	}
	heap := memory.PreferHugePages(4 << 30)
	go heap.Tend(ctx, nil)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(50)
	}
}

// node is what outlives one run of the Raft member.
type node struct {
	cfg      Config
	clock    *clock
	observer *observer
	siblings siblings
	links    *links
	ready    atomic.Bool
	// headStart is nil once a replica has taken it. Only the goroutine of Run uses it.
	headStart *headStart
	// obstacle is what keeps the member from joining, once that has taken a while.
	obstacle atomic.Pointer[error]
}

// Run serves until ctx ends. A leader hands over before it returns.
func Run(ctx context.Context, cfg Config) error {
	cfg.retention = cmp.Or(cfg.retention, defaultRetention)
	cfg.Member.Witnesses = member.NewWitnesses()
	n := &node{cfg: cfg, clock: newClock(), observer: newObserver()}
	n.links = newLinks(n.observer, n.clock, cfg.Member.Witnesses)
	n.clock.wallError = cfg.wallError
	if cfg.onClock != nil {
		cfg.onClock(n.clock)
	}

	// The links outlast the member, or this node would report that they all closed.
	linked, unlink := context.WithCancel(context.WithoutCancel(ctx))
	var serving sync.WaitGroup
	defer serving.Wait()
	defer unlink()
	n.links.nodeState.name, n.links.nodeState.peers = cfg.Member.Name, cfg.Member.Peers
	n.links.tunnels = &tunnels{ctx: linked, cfg: cfg.Member, links: n.links}
	n.cfg.Member.Tunnel = n.links.tunnels
	n.links.nodeState.belongTo(cfg.Member.ID)
	n.cfg.Member.OnStore = n.links.nodeState.belongTo
	n.cfg.Member.OnLog = func(log *logfile.File) {
		if n.headStart == nil {
			n.headStart = readAhead(linked, log)
		}
	}
	n.cfg.Member.OnWaiting = func(obstacle error) { n.obstacle.Store(&obstacle) }
	if err := ops.Start(linked, ops.Config{Role: "store", Address: cfg.Ops, Ready: cfg.Member.Credentials.Ready(n.readiness)}); err != nil {
		return err
	}
	listener, err := link.Listen(ctx, cfg.Listen)
	if err != nil {
		return fmt.Errorf("listen for workers and gateways: %w", err)
	}
	probing, err := udp.Listen(netip.AddrPortFrom(listener.Addr().(*net.TCPAddr).AddrPort().Addr(), 0))
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	serving.Go(func() {
		n.probe(linked, liveness.NewProber(probing))
		_ = probing.Close()
	})
	serving.Go(func() { link.Serve(linked, listener, cfg.Member.Credentials.ServerTLS(), n.links.serve) })
	serving.Go(func() { n.links.nodeState.publish(linked, &n.links.peers) })
	n.siblings.tunnels, n.siblings.port = n.links.tunnels, uint32(listener.Addr().(*net.TCPAddr).Port)
	serving.Go(func() { n.siblings.connect(linked) })

	for {
		err := n.runMember(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		slog.Warn("the Raft member has stopped, and starts again")
	}
}

func (n *node) readiness() error {
	if obstacle := n.obstacle.Load(); obstacle != nil {
		return fmt.Errorf("this node is waiting to join: %w", *obstacle)
	}
	if !n.ready.Load() {
		return errors.New("this node does not vote yet, or is still loading the rooms")
	}
	if m := n.links.nodeState.member.Load(); m != nil {
		if m.Stalled() {
			return errors.New("this node's disk is stalled")
		}
		if err := m.Unreached(); err != nil {
			return err
		}
	}
	return n.links.nodeState.progress.Check("the loop that applies commits")
}

// runMember serves for one run of the Raft member.
func (n *node) runMember(ctx context.Context) error {
	m, err := member.Start(ctx, n.cfg.Member)
	if err != nil {
		return err
	}
	defer m.Close()
	if n.cfg.beforeClose != nil {
		defer n.cfg.beforeClose(m)
	}
	n.obstacle.Store(nil)
	defer n.ready.Store(false)
	n.links.nodeState.member.Store(m)
	defer n.links.nodeState.member.Store(nil)
	defer n.links.nodeState.progress.Stop()

	running, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		<-m.Done()
		stop()
	}()
	return newReplica(n, m).run(running)
}
