package cluster

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// CheckEvery is how often a balancer asks the gateways whether they are ready.
const CheckEvery = time.Second

// Balancer is a TCP load balancer in front of this host's gateways. It gives each
// new connection to one that is ready, or to any if none is. It ends with the cluster.
type Balancer struct {
	cluster *Cluster
	address netip.AddrPort

	mu     sync.Mutex
	healed sync.Cond
	ready  []*Process
	cut    bool
}

// NewBalancer starts a balancer on a port of its own.
func (c *Cluster) NewBalancer() (*Balancer, error) {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(loopback, 0)))
	if err != nil {
		return nil, err
	}
	b := &Balancer{cluster: c, address: netip.AddrPortFrom(loopback, portOf(listener.Addr())), ready: c.ReadyGateways(c.ctx)}
	b.healed.L = &b.mu
	context.AfterFunc(c.ctx, func() {
		_ = listener.Close()
		b.Heal()
	})
	go b.check(c.ctx)
	go accept(listener, b.serve)
	return b, nil
}

// URL returns the base URL that clients are given.
func (b *Balancer) URL() string { return b.cluster.scheme("http") + b.address.String() }

// Cut silently drops everything that passes through, on new connections too.
func (b *Balancer) Cut() { b.set(func() { b.cut = true }) }

// Heal ends a Cut. As in TCP, what was sent meanwhile then arrives.
func (b *Balancer) Heal() { b.set(func() { b.cut = false }) }

func (b *Balancer) set(change func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change()
	b.healed.Broadcast()
}

func (b *Balancer) awaitHealed() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.cut {
		b.healed.Wait()
	}
}

func (b *Balancer) check(ctx context.Context) {
	for ticks := time.Tick(CheckEvery); ctx.Err() == nil; <-ticks {
		ready := b.cluster.ReadyGateways(ctx)
		b.set(func() { b.ready = ready })
	}
}

func (b *Balancer) serve(near net.Conn) {
	b.awaitHealed()
	var choices []*Process
	b.set(func() { choices = b.ready })
	if len(choices) == 0 {
		choices = b.cluster.Processes(Gateway)
	}
	splice(near, choices[rand.IntN(len(choices))].Listen, b.awaitHealed)
}

// ReadyGateways asks each of this host's gateways once, and returns those that are ready.
func (c *Cluster) ReadyGateways(ctx context.Context) []*Process {
	gateways := c.find(func(p *Process) bool { return p.Local && p.Role == Gateway })
	var asked sync.WaitGroup
	for i, p := range gateways {
		asked.Go(func() {
			if !p.isReady(ctx) {
				gateways[i] = nil
			}
		})
	}
	asked.Wait()
	return slices.DeleteFunc(gateways, func(p *Process) bool { return p == nil })
}
