package cluster

import (
	"fmt"
	"io"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	sockets "github.com/shirou/gopsutil/v4/net"
)

// Side is what an isolated process cannot reach.
type Side string

// The sides of an isolation.
const (
	FromServers  Side = "servers"
	FromStore    Side = "store"
	FromGateways Side = "gateways"
	FromClients  Side = "clients"
)

// network relays the links between servers, so that it can cut them without
// privileges. A cut link is what TCP makes of dropped packets: neither bytes
// nor a close get through, and everything arrives in order once it heals.
//
// A proxy knows whom a link leads to. Who dialled it matters only in an
// isolation, and is looked up among the processes' sockets.
type network struct {
	// oneWay delays all that it relays.
	oneWay time.Duration

	mu        sync.Mutex
	changed   sync.Cond
	listeners []io.Closer
	links     map[ends]*relay
	isolated  map[*Process]isolation
	// senders are those of datagrams, by their address.
	senders map[netip.AddrPort]*Process
	// prepared is set once all links have been traced.
	prepared, closed bool

	tracing sync.Mutex
	// traced is when traceIsolated last began a look-up.
	traced time.Time
	// sockets lists a process's, or all for 0. While others come and go, it skips one now and then.
	sockets func(kind string, pid int32) ([]sockets.ConnectionStat, error)
}

// ends are a link's ports as its dialler sees them.
type ends struct{ local, remote uint16 }

// isolation is what a process cannot reach. It still reaches those that it was cut off with.
type isolation struct {
	from Side
	with []*Process
}

type relay struct {
	// from is nil until it has been traced.
	from, to *Process
	// peers is set for a link between store nodes.
	peers bool
}

func newNetwork() *network {
	n := &network{links: map[ends]*relay{}, isolated: map[*Process]isolation{}, senders: map[netip.AddrPort]*Process{}}
	n.changed.L, n.sockets = &n.mu, sockets.ConnectionsPidWithoutUids
	return n
}

// Isolate silently drops the process's traffic with all other servers, with the store
// or with the gateways. Its role must be in Config.Isolate. On several hosts, call it on each.
func (p *Process) Isolate(from Side) error { return p.cluster.isolate(from, []*Process{p}) }

// IsolateTogether cuts processes off from all other servers, but not from each other. Each has its own Heal.
func (c *Cluster) IsolateTogether(processes ...*Process) error {
	return c.isolate(FromServers, processes)
}

func (c *Cluster) isolate(from Side, processes []*Process) error {
	for _, p := range processes {
		if !slices.Contains(c.cfg.Isolate, p.Role) || from == FromClients || from == FromGateways && p.Role == Gateway {
			return fmt.Errorf("this cluster cannot isolate a %s from %s", p.Role, from)
		}
	}
	n := c.network
	var prepared bool
	n.set(func() { prepared = n.prepared })
	if !prepared {
		// Tracing first makes the cut whole from its first moment.
		if err := n.trace(c.diallers(from, processes)...); err != nil {
			return err
		}
	}
	n.set(func() {
		for _, p := range processes {
			n.isolated[p] = isolation{from, processes}
		}
	})
	go n.traceIsolated() // For the few links that are newer.
	return nil
}

// diallers returns the processes whose own links an isolation must tell from others'.
func (c *Cluster) diallers(from Side, isolated []*Process) []*Process {
	if from == FromGateways {
		return c.Processes(Gateway)
	}
	return isolated
}

// TraceLinks finds out who dialled each link so far. Among tens of thousands of
// sockets that can take a second, which Isolate then need not wait for.
func (c *Cluster) TraceLinks() error {
	n := c.network
	err := n.trace(c.Local()...)
	n.set(func() { n.prepared = err == nil })
	return err
}

// Heal ends an isolation.
func (p *Process) Heal() {
	n := p.cluster.network
	n.set(func() { delete(n.isolated, p) })
}

func (n *network) set(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
	n.changed.Broadcast()
}

// trace marks the links that the processes dialled.
func (n *network) trace(processes ...*Process) error {
	running := map[int32]*Process{}
	var only int32
	for _, p := range processes {
		if pid, ok := p.PID(); ok {
			running[int32(pid)], only = p, int32(pid)
		}
	}
	if len(running) == 0 {
		return nil
	} else if len(running) > 1 {
		only = 0 // One look at every process's sockets is quicker than several at one's.
	}
	open, err := n.sockets("tcp4", only)
	n.set(func() {
		for _, socket := range open {
			link := n.links[ends{uint16(socket.Laddr.Port), uint16(socket.Raddr.Port)}]
			if link != nil && running[socket.Pid] != nil {
				link.from = running[socket.Pid]
			}
		}
	})
	return err
}

// traceIsolated traces the links that are open now. Isolated processes dial
// again and again, so callers share a look-up where they can.
func (n *network) traceIsolated() {
	asked := time.Now()
	n.tracing.Lock()
	defer n.tracing.Unlock()
	if n.traced.After(asked) {
		return
	}
	n.traced = time.Now()
	var isolated map[*Process]isolation
	n.set(func() { isolated = maps.Clone(n.isolated) })
	var diallers []*Process
	for p, cut := range isolated {
		diallers = append(diallers, p.cluster.diallers(cut.from, cut.with)...)
	}
	_ = n.trace(diallers...) // It fails for a process that has just exited.
}

// proxy relays links from an address to one of a process's, and returns the address bound.
func (n *network) proxy(address netip.AddrPort, to *Process, behind netip.AddrPort) (netip.AddrPort, error) {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return address, err
	}
	n.set(func() { n.listeners = append(n.listeners, listener) })
	go accept(listener, func(conn net.Conn) { n.serve(conn, &relay{to: to, peers: behind == to.peer}, behind) })
	return netip.AddrPortFrom(address.Addr(), portOf(listener.Addr())), nil
}

func (n *network) serve(near net.Conn, link *relay, behind netip.AddrPort) {
	key := ends{portOf(near.RemoteAddr()), portOf(near.LocalAddr())}
	var suspect bool
	n.set(func() { n.links[key], suspect = link, n.mayCut(link) })
	defer n.set(func() { delete(n.links, key) })
	if suspect {
		n.traceIsolated()
		go n.traceIsolated() // For a link that the first look skipped.
	}
	n.await(link)
	time.Sleep(2 * n.oneWay) // TCP's own handshake.
	splice(distant(near, n.oneWay), behind, func() { n.await(link) })
}

// mayCut reports whether it matters who dialled a link. Finding out can hold the link up for a second.
func (n *network) mayCut(link *relay) bool {
	for p, isolation := range n.isolated {
		if isolation.from != FromGateways || p == link.to && !link.peers {
			return true
		}
	}
	return false
}

// await waits until a link is not cut.
func (n *network) await(link *relay) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for !n.closed && n.cut(link) {
		n.changed.Wait()
	}
}

func (n *network) cut(link *relay) bool {
	caller, callee := n.isolated[link.from], n.isolated[link.to]
	if slices.Contains(callee.with, link.from) {
		return false
	}
	switch callee.from {
	case FromServers:
		return true
	case FromStore:
		if link.peers || link.from != nil && link.from.Role == Store && link.to.Role == Worker {
			return true
		}
	case FromGateways:
		if link.from != nil && link.from.Role == Gateway {
			return true
		}
	default:
	}
	return caller.from == FromServers || caller.from == FromStore && link.to.Role == Store
}

// close stops listening. The links end with the processes.
func (n *network) close() {
	n.set(func() {
		n.closed = true
		closeAll(n.listeners)
	})
}
