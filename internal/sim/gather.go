package sim

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"net/rpc"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/sim/share"
)

const (
	// gatherLimit is how far apart the shares of a run may be started.
	gatherLimit = 5 * time.Minute
	// lostAfter is how long a host may stay silent, unless the scenario expects that. TCP repeats a packet six times in it.
	lostAfter = 20 * time.Second
	// lingerLimit is how long a share that was interrupted waits for host 0 to collect its record.
	lingerLimit = time.Minute
)

var errGather = fmt.Errorf("waited for %v", gatherLimit)

// member is the coordinator's line to one share.
type member struct {
	index int
	line  atomic.Pointer[rpc.Client]
	// dispensable is set for a host that the scenario expects the operator to cut off. Any host is lost while it is silent.
	dispensable bool
	lost        atomic.Bool
	// rebooted delivers the line to a share that was started on the same host again.
	rebooted chan *rpc.Client
}

func newMember(conn net.Conn) *member {
	m := &member{rebooted: make(chan *rpc.Client, 1)}
	m.line.Store(rpc.NewClient(conn))
	return m
}

func (m *member) hangUp() { _ = m.line.Load().Close() }

// keepsAnswering pings the share until ctx ends, and returns an error if it falls silent.
func (m *member) keepsAnswering(ctx context.Context, within time.Duration) error {
	for more := true; more; more = share.Sleep(ctx, time.Second) {
		if !m.answers(ctx, within) && ctx.Err() == nil {
			return m.silence()
		}
	}
	return nil
}

func (m *member) silence() error { return fmt.Errorf("host %d no longer answers", m.index) }

// call calls one of share.Share's methods.
func call[Reply any](ctx context.Context, m *member, method string, argument any) (Reply, error) {
	var reply, none Reply
	if ctx.Err() != nil {
		return none, context.Cause(ctx)
	}
	answered := make(chan *rpc.Call, 1)
	go m.line.Load().Go("Share."+method, argument, &reply, answered) // The write blocks if the host has gone.
	select {
	case done := <-answered:
		if done.Error != nil && m.index > 0 {
			return none, fmt.Errorf("host %d: %w", m.index, done.Error)
		}
		return reply, done.Error
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}

func serve(own *share.Share, conn io.ReadWriteCloser) {
	server := rpc.NewServer()
	if err := server.Register(own); err != nil {
		panic(err) // A Share has methods of the right form.
	}
	server.ServeConn(conn)
}

func (cfg Config) coordinatorAddress() netip.AddrPort {
	return netip.AddrPortFrom(cfg.Hosts[0].IP, uint16(cfg.FirstPort))
}

func (cfg Config) admin() (*credentials.Set, error) {
	return credentials.LoadRole(filepath.Join(cfg.Credentials, string(credentials.Admin)), credentials.Admin)
}

// gather waits for the other shares to call in. On an error, some members are nil.
// Until ctx ends, it then hands any later call to the member whose place that is to take.
func gather(ctx context.Context, cfg Config, own *share.Share) ([]*member, error) {
	near, far := net.Pipe()
	go serve(own, far)
	members := make([]*member, max(len(cfg.Hosts), 1))
	members[0] = newMember(near)
	if len(members) == 1 {
		return members, nil
	}
	admin, err := cfg.admin()
	if err != nil {
		return members, err
	}
	listener, err := tls.Listen("tcp", cluster.Config{Bind: cfg.Bind}.Bound(cfg.coordinatorAddress()).String(), admin.ServerTLS())
	if err != nil {
		return members, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	defer time.AfterFunc(gatherLimit, func() { cancel(errGather) }).Stop()
	cfg.tell("waiting at %s for %d more hosts", listener.Addr(), len(members)-1)
	for range len(members) - 1 {
		m, err := accept(ctx, cfg, listener)
		if err != nil {
			return members, fmt.Errorf("hosts %v have not called in: %w", missing(members), errors.Join(context.Cause(ctx), err))
		}
		if members[m.index] != nil {
			m.hangUp()
			return members, fmt.Errorf("two hosts were given the index %d", m.index)
		}
		members[m.index] = m
	}
	go acceptReboots(ctx, cfg, listener, members)
	return members, nil
}

// accept returns the next share that calls in.
func accept(ctx context.Context, cfg Config, listener net.Listener) (*member, error) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return nil, err
		}
		m, id, err := greet(ctx, conn.(*tls.Conn))
		if err == nil && id.Digest == cfg.digest() {
			m.index, m.dispensable = id.Host, cfg.loses(id.Host)
			return m, nil
		}
		_ = conn.Close()
		if err == nil {
			return nil, fmt.Errorf("host %d was given another scenario, host list or first port", id.Host)
		}
		cfg.tell("turned away %s: %v", conn.RemoteAddr(), err)
	}
}

func acceptReboots(ctx context.Context, cfg Config, listener net.Listener, members []*member) {
	for {
		m, err := accept(ctx, cfg, listener)
		switch {
		case ctx.Err() != nil:
			return
		case err != nil:
			cfg.tell("turned away a host: %v", err)
		case members[m.index].dispensable && len(members[m.index].rebooted) == 0:
			members[m.index].rebooted <- m.line.Load()
		default:
			cfg.tell("turned away a second host with the index %d", m.index)
			m.hangUp()
		}
	}
}

func greet(ctx context.Context, conn *tls.Conn) (m *member, id share.Identity, err error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	if err := conn.HandshakeContext(ctx); err != nil {
		return nil, id, err
	}
	if role := credentials.PeerRole(conn.ConnectionState()); role != credentials.Admin {
		return nil, id, fmt.Errorf("its role is %s", role)
	}
	m = newMember(conn)
	id, err = call[share.Identity](ctx, m, "Identify", share.Nothing{})
	return m, id, err
}

func missing(members []*member) []int {
	var hosts []int
	for i, m := range members {
		if m == nil {
			hosts = append(hosts, i)
		}
	}
	return hosts
}

// accompany plays a share other than the first, and returns the run's exit status.
func accompany(ctx context.Context, cfg Config, own *share.Share) (int, error) {
	conn, err := callIn(ctx, cfg)
	if err != nil {
		return 0, fmt.Errorf("calling host 0 at %s: %w", cfg.coordinatorAddress(), err)
	}
	defer func() { _ = conn.Close() }()
	cfg.tell("host %d of %d is in the run; host 0 shows its progress", cfg.Host, len(cfg.Hosts))
	line := &watchedConn{Conn: conn, ended: make(chan error, 1)}
	go serve(own, line)
	lingering, stop := share.Outlast(ctx, lingerLimit)
	defer stop()
	select {
	case err = <-line.ended:
	case <-lingering.Done():
		err = ctx.Err()
	}
	select {
	case status := <-own.Verdict():
		return status, nil
	default:
		return 0, fmt.Errorf("lost host 0 before the end of the run: %w", err)
	}
}

// watchedConn tells of its end at once; an RPC server waits for the calls in progress first.
type watchedConn struct {
	net.Conn
	ended chan error
}

func (c *watchedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if err != nil && len(c.ended) == 0 {
		c.ended <- err
	}
	return n, err
}

func callIn(ctx context.Context, cfg Config) (net.Conn, error) {
	admin, err := cfg.admin()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, gatherLimit, errGather)
	defer cancel()
	for {
		raw, err := new(net.Dialer).DialContext(ctx, "tcp", cfg.coordinatorAddress().String())
		if err == nil {
			conn := tls.Client(raw, admin.ClientTLS(credentials.Admin))
			if err := conn.HandshakeContext(ctx); err != nil {
				return nil, errors.Join(err, raw.Close())
			}
			return conn, nil
		}
		if !share.Sleep(ctx, 200*time.Millisecond) {
			return nil, errors.Join(context.Cause(ctx), err)
		}
	}
}

// offset returns what a share's clock will read at a moment of ours. The
// quickest of a few round trips bounds the error, at half of its length.
func (m *member) offset(ctx context.Context, moment time.Time) (time.Duration, error) {
	var reading time.Duration
	quickest := time.Hour
	for range 16 {
		sent := time.Now()
		theirs, err := call[time.Duration](ctx, m, "Clock", share.Nothing{})
		if err != nil {
			return 0, err
		}
		if trip := time.Since(sent); trip < quickest {
			quickest, reading = trip, theirs+moment.Sub(sent)-trip/2
		}
	}
	return reading, nil
}
