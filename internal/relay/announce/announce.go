// Package announce is a worker's side of the relays: it tells them, again and again, which
// transports the worker serves. It has no connection to any, and sends nothing while it has no flows.
package announce

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/relay/tunnel"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// MaxPools is how many the lowest byte of a flow's id can tell apart.
	MaxPools = 1 << 8
	// maxPasswords is how many fit in a datagram with the rest of their flow. It is more than a rotation leaves.
	maxPasswords = 40
	// After a takeover a flow is announced this often, until a relay answers or it has had its tries.
	retryInterval, retries = 15 * time.Millisecond, 6
)

// Config describes a cluster's relays.
type Config struct {
	Pools []Pool
	Key   tunnel.Key
	// Only has every client go through a relay.
	Only bool
}

// Announcer has a worker's flows. It is safe for concurrent use.
type Announcer struct {
	Config
	public [][]string
	names  [][]*name
	woken  chan struct{}

	mu    sync.Mutex
	flows map[*Flow]struct{}
	// urgent are those that cannot wait for the next round.
	urgent   map[*Flow]struct{}
	sequence uint64
}

// Flow is a transport that may come through a relay, under one epoch.
type Flow struct {
	// ID is what FlowID makes of the id in any of its datagrams.
	ID uint64

	announcer *Announcer
	transport ice.ID
	passwords []string
	epoch     uint64
	inherited bool
	// inTouch reports whether the worker has heard the leader of the room's shard in the last half second.
	inTouch func() bool
	// logged is where an earlier owner found the client, or nil.
	logged []byte
	// heard says that its relay has sent something in this interval of pings.
	heard *atomic.Bool

	// The announcer's lock guards the rest. The client is sent to by way of relay, behind via.
	relay netip.AddrPort
	via   tunnel.Header
	tries int
	// silence counts the intervals of pings since relay was heard.
	silence int
}

// FlowID returns the Flow.ID of a datagram. Each pool is told an id that ends in its own number.
func FlowID(h tunnel.Header) uint64 { return h.Flow - h.Flow%MaxPools }

// New returns an Announcer for at least one pool.
func New(cfg Config) *Announcer {
	a := &Announcer{Config: cfg, woken: make(chan struct{}, 1), flows: map[*Flow]struct{}{}, urgent: map[*Flow]struct{}{}}
	a.public, a.names = make([][]string, len(cfg.Pools)), make([][]*name, len(cfg.Pools))
	for i, pool := range cfg.Pools {
		for _, address := range pool.Public {
			a.public[i] = append(a.public[i], address.String())
		}
		for _, address := range pool.Relays {
			a.names[i] = append(a.names[i], newName(address))
		}
	}
	return a
}

// Addresses returns those of the pool that a transport's client is sent to. The caller must not change them.
func (a *Announcer) Addresses(transport ice.ID) []string { return a.public[a.poolOf(transport)] }

// relays returns where a pool's relays listen to workers.
func (a *Announcer) relays(pool int) (all []netip.AddrPort) {
	for _, n := range a.names[pool] {
		all = append(all, *n.addresses.Load()...)
	}
	return all
}

func (a *Announcer) poolOf(transport ice.ID) int {
	return int(binary.BigEndian.Uint64(transport[8:]) % uint64(len(a.Pools)))
}

// NewFlow returns a flow that has yet to Start. An inherited one has had an earlier owner.
// The passwords are in the order of their keys: from the one in use back to the oldest, and then any that is about to be used.
func (a *Announcer) NewFlow(transport ice.ID, passwords []string, epoch uint64, inherited bool, inTouch func() bool) *Flow {
	if len(passwords) > maxPasswords {
		passwords = slices.Concat(passwords[:maxPasswords-1], passwords[len(passwords)-1:])
	}
	var id [8]byte
	rand.Read(id[:7])
	return &Flow{
		ID: binary.BigEndian.Uint64(id[:]), announcer: a, transport: transport, passwords: passwords, epoch: epoch, inherited: inherited,
		inTouch: inTouch, heard: new(atomic.Bool),
	}
}

// Recall takes the encoded tunnel.Client that the room's log has, for relays that know of none. It comes before Start.
func (f *Flow) Recall(client []byte) { f.logged = client }

// Start begins the announcements. From then on the flow's datagrams may come, and the relays shut earlier owners out.
func (f *Flow) Start() {
	a := f.announcer
	a.mu.Lock()
	defer a.mu.Unlock()
	a.flows[f], a.urgent[f] = struct{}{}, struct{}{}
	actor.Signal(a.woken)
}

// Reached says how the worker now sends to the client.
func (f *Flow) Reached(relay netip.AddrPort, via tunnel.Header) {
	a := f.announcer
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, open := a.flows[f]; open && (relay != f.relay || via != f.via) {
		a.urgent[f] = struct{}{}
		actor.Signal(a.woken)
	}
	f.relay, f.via, f.silence = relay, via, 0
}

// Close ends the announcements. The relays are not told, as a successor may be about to claim the flow.
func (f *Flow) Close() {
	a := f.announcer
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.flows, f)
	delete(a.urgent, f)
}

// Run announces until ctx ends. send must use the worker's media port, since relays answer to where they hear from.
func (a *Announcer) Run(ctx context.Context, send func(to netip.AddrPort, datagram []byte)) {
	for _, n := range slices.Concat(a.names...) {
		go n.follow(ctx, net.DefaultResolver.LookupNetIP)
	}
	var retry <-chan time.Time
	for rounds, pings := time.Tick(tunnel.Interval), time.Tick(pingInterval); ; {
		all := false
		select {
		case <-rounds:
			all = true
		case <-pings:
			for _, p := range a.takePings() {
				send(p.to, p.datagram)
			}
			continue
		case <-a.woken:
		case <-retry:
		case <-ctx.Done():
			return
		}
		due, sequence, again := a.take(all)
		retry = nil
		if again {
			retry = time.After(retryInterval)
		}
		for pool := range a.Pools {
			a.tell(pool, due, sequence, send)
		}
	}
}

// take copies the flows that are due, and reports whether some should be announced again soon.
func (a *Announcer) take(all bool) (due []Flow, sequence uint64, again bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	from := a.urgent
	if all {
		from = a.flows
	}
	due = make([]Flow, 0, len(from))
	for f := range from {
		due = append(due, *f)
		f.tries++
		if !f.seeking() || f.tries > retries {
			delete(a.urgent, f)
		}
	}
	a.sequence++
	return due, a.sequence, len(a.urgent) > 0
}

func (f *Flow) seeking() bool { return f.inherited && !f.relay.IsValid() }

// concerns reports whether a pool may have the client. The list of pools may have changed since that was told of one.
func (f *Flow) concerns(pool int) bool {
	return f.seeking() || pool == f.announcer.poolOf(f.transport) || f.via.Flow == f.ID+uint64(pool)
}

func (a *Announcer) tell(pool int, due []Flow, sequence uint64, send func(netip.AddrPort, []byte)) {
	var concerned []*Flow
	for i := range due {
		if due[i].concerns(pool) {
			concerned = append(concerned, &due[i])
		}
	}
	relays := a.relays(pool)
	for _, relay := range relays {
		flows := make([]*clusterpb.Flow, len(concerned))
		for i, f := range concerned {
			flows[i] = f.describe(pool, relay.Addr(), sequence)
		}
		for some := range tunnel.Pack(flows) {
			send(relay, a.Key.Seal(&clusterpb.Announcement{Flows: some}))
		}
	}
	if slices.ContainsFunc(concerned, func(f *Flow) bool { return f.inherited && !f.seeking() }) {
		a.introduce(relays, send)
	}
}

// introduce tells a pool's relays of each other, so that they can pass on word of this owner to any that it does not reach.
func (a *Announcer) introduce(relays []netip.AddrPort, send func(netip.AddrPort, []byte)) {
	const perDatagram = 20
	for some := range slices.Chunk(relays, perDatagram) {
		var introduction clusterpb.Announcement
		for _, relay := range some {
			introduction.Relays = append(introduction.Relays, relay.String())
		}
		sealed := a.Key.Seal(&introduction)
		for _, relay := range relays {
			send(relay, sealed)
		}
	}
}

func (f *Flow) describe(pool int, to netip.Addr, sequence uint64) *clusterpb.Flow {
	flow := &clusterpb.Flow{
		Transport: f.transport[:], Passwords: f.passwords, Epoch: f.epoch, Sequence: sequence, Id: f.ID + uint64(pool), Seeking: f.seeking(),
	}
	if f.via.Flow == flow.Id {
		flow.Client = f.via.Client.Append(nil)
	} else if flow.Seeking {
		flow.Client = f.logged
	}
	if f.relay.Addr() == to {
		flow.RelayPort = uint32(f.relay.Port())
	}
	return flow
}
