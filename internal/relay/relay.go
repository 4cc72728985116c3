// Package relay is the role that passes packets between clients and their rooms' owners, at one address
// that outlasts every worker. It has no SRTP keys, and no link to the store or to a gateway: each owner
// announces its clients, again and again, to all relays that share the address.
//
// Loops forward UDP, and each stream has goroutines of its own. They all read one table, under a read
// lock that they hold until what they looked up has been sent. The keeper changes the table.
// So once a later epoch is in it, nothing of an earlier one is still on its way through the relay.
package relay

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/ops"
	"github.com/lanternwork/lantern/internal/relay/flows"
	"github.com/lanternwork/lantern/internal/relay/tunnel"
	"github.com/lanternwork/lantern/internal/udp"
)

const (
	// settleTime is how long a relay listens to workers before it sends to clients, when it starts and after it has
	// stalled. Another relay may have served a later epoch than any that it knows, and every owner is heard twice in this time.
	settleTime = 5 * tunnel.Interval / 2

	// A stopping relay is done when it has passed nothing for stopQuiet. It waits for handOverLimit at most for
	// workers to follow their clients to another relay, which takes one packet from each.
	stopQuiet, handOverLimit = 500 * time.Millisecond, 8 * time.Second
)

// Config describes a relay.
type Config struct {
	// Listen is where workers reach this relay, and Media where clients do, by UDP and TCP. Relays on one machine may share Media.
	Listen, Media netip.AddrPort
	// Keys open announcements.
	Keys  []tunnel.Key
	Loops int
	Ops   string
	// Grace is how long a stopping relay goes on taking clients' packets, while it reports that it is not ready.
	Grace time.Duration
	// TURN may be nil.
	TURN *TURN
}

type relay struct {
	Config
	now func() time.Duration

	// mu guards the table, and the loops' sockets: whoever holds it for writing may run any loop's pass.
	mu     sync.RWMutex
	table  *flows.Table
	loops  []*loop
	keeper *keeper
	// listeners are those for ICE-TCP and TURN.
	listeners []syscall.RawConn

	// settled is when clients may be sent to. active is when a packet last passed.
	settled, active atomic.Int64
	// unready is why the relay should be given no clients, or nil.
	unready atomic.Pointer[error]
}

var (
	errStarting = errors.New("the relay is learning its flows from the workers")
	errStopping = errors.New("the relay is stopping")
)

// Run serves until ctx ends, and then until other relays have taken its clients.
func Run(ctx context.Context, cfg Config) error {
	r := newRelay(cfg)
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	streaming, stopStreams := context.WithCancel(running)
	var background sync.WaitGroup
	defer func() {
		stopStreams()
		stop()
		background.Wait()
		r.closeSockets()
	}()

	if err := errors.Join(ops.Start(running, ops.Config{Role: "relay", Address: cfg.Ops, Ready: r.ready}), r.listenToWorkers()); err != nil {
		return err
	}
	actor.ReserveProcs(cfg.Loops)
	background.Go(func() { r.keeper.run(running) })
	for _, l := range r.loops {
		background.Go(func() { l.run(running) })
	}
	// A socket that shares an address gets its part of the clients at once, so the flows come first.
	settled := time.After(settleTime) //mutant:relay-settle
	select {
	case <-settled:
	case <-ctx.Done():
		return nil
	}
	if err := r.listenToClients(streaming, &background); err != nil {
		return err
	}
	stopWatching := r.watchSiblings()
	r.unready.Store(nil)
	slog.Info("relaying", "media", cfg.Media, "listen", cfg.Listen, "loops", cfg.Loops)

	<-ctx.Done()
	r.unready.Store(&errStopping)
	slog.Info("handing clients to other relays")
	r.awaitQuiet(cfg.Grace)
	stopWatching()
	stopStreams()
	for _, l := range r.loops {
		if err := l.clients.Load().Yield(); err != nil {
			return fmt.Errorf("leave %s to other relays: %w", cfg.Media, err)
		}
	}
	r.awaitQuiet(handOverLimit) //mutant:relay-hand-over
	return nil
}

func newRelay(cfg Config) *relay {
	started := time.Now()
	r := &relay{Config: cfg, now: func() time.Duration { return time.Since(started) }, table: flows.New()}
	r.keeper = newKeeper(r)
	r.unready.Store(&errStarting)
	return r
}

func (r *relay) ready() error {
	if why := r.unready.Load(); why != nil {
		return *why
	}
	for _, l := range r.loops {
		if err := l.progress.Check("a forwarding loop"); err != nil {
			return err
		}
	}
	return nil
}

func (r *relay) listenToWorkers() error {
	for address := r.Listen; len(r.loops) < r.Loops; address = netip.AddrPortFrom(address.Addr(), 0) {
		socket, err := udp.Listen(address)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		r.loops = append(r.loops, &loop{relay: r, workers: socket})
	}
	if err := r.loops[0].workers.CheckBuffers(); err != nil {
		slog.Warn("a short stall will lose media packets", "because", err)
	}
	return nil
}

// listenToClients serves streams until ctx ends. UDP comes last, so that a relay which cannot start has taken no clients.
func (r *relay) listenToClients(ctx context.Context, background *sync.WaitGroup) error {
	listener, err := r.listenToTCP(ctx, r.Media.String())
	if err != nil {
		return fmt.Errorf("--media: %w", err)
	}
	background.Go(func() { r.serveTCP(ctx, newDoor(ctx, listener)) })
	if r.TURN != nil {
		listener, err := r.listenToTCP(ctx, r.TURN.Listen)
		if err == nil {
			err = r.serveTURN(ctx, newDoor(ctx, listener))
		}
		if err != nil {
			return fmt.Errorf("--turn: %w", err)
		}
	}
	return r.listenToUDP()
}

func (r *relay) listenToTCP(ctx context.Context, address string) (net.Listener, error) {
	listener, err := (&net.ListenConfig{Control: udp.ReusePort}).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	raw, err := listener.(*net.TCPListener).SyscallConn()
	r.listeners = append(r.listeners, raw)
	return listener, err
}

func (r *relay) listenToUDP() error {
	for _, l := range r.loops {
		socket, err := udp.Share(r.Media)
		if err != nil {
			return fmt.Errorf("--media: %w", err)
		}
		socket.KeepOversize()
		l.clients.Store(socket)
	}
	return nil
}

// closeSockets also empties the table, so that a stream which has yet to end sends nothing more.
func (r *relay) closeSockets() {
	r.keeper.mu.Lock()
	defer r.keeper.mu.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.table = flows.New()
	for _, l := range r.loops {
		for _, socket := range l.sockets() {
			_ = socket.Close()
		}
	}
}

func (r *relay) awaitQuiet(limit time.Duration) {
	for until := r.now() + limit; r.now() < min(until, time.Duration(r.active.Load())+stopQuiet); {
		time.Sleep(stopQuiet / 10)
	}
}
