// Package plane is a worker's media plane: its UDP port, ICE, and a forwarder for each room.
//
// A room is one or more partitions, each with a peer for some of its participants. A partition is a
// task with an inbox, and belongs to no core. Each Loop is a goroutine that sorts what the port has
// received into inboxes, and then takes partitions from one run queue and gives each a turn.
// Only the loop that has taken a partition may touch it, so a stream has one sender at a time.
//
// The room's owner runs on another goroutine. It holds a Room and its Peers, which are
// only handles: their methods send commands, which take effect in order.
// Partitions answer with Events. Neither side ever waits for the other.
package plane

import (
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puzpuzpuz/xsync/v4"

	"github.com/lanternwork/lantern/internal/media/handshake"
	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/relay/announce"
	"github.com/lanternwork/lantern/internal/udp"
)

// Plane is the worker's loops, and what they share. Any goroutine may use it once they have been added.
type Plane struct {
	// Certificate is shown to unsignalled clients.
	Certificate *handshake.Shared
	// PartitionSize is how many people a partition takes before its room gets another.
	// Only tests change it, and not while another goroutine may connect somebody.
	PartitionSize int

	now        func() time.Duration
	handshaker Handshaker
	keys       ice.Keys
	addresses  []string
	// relays is nil if the cluster has none.
	relays *announce.Announcer
	loops  []*Loop
	inlets []*inlet
	people atomic.Int32
	// sendNow is for goroutines other than the loops. It is nil in simulations.
	sendNow func(udp.Path, []byte)
	// detoursUsedUntil is renewed by all media that a detour brings a client.
	detoursUsedUntil instant

	directory directory
	standby   standby
	detours   *xsync.Map[netip.AddrPort, *detour]
	passing   sync.WaitGroup
	queue     runQueue
	stalls    stallGuard
	progress  progress
	pace      pace
	timers    timers
	probes    probeSchedule

	meter      meter
	delay      delay
	triage     triage
	impairment impairment

	streamStarts atomic.Uint64
}

// Handshaker agrees SRTP keys with clients. It is a handshake.Server, except in simulations.
type Handshaker interface {
	Start(handshake.Client) handshake.Session
}

// New returns a Plane without loops. now is the worker's monotonic clock.
func New(now func() time.Duration, handshaker Handshaker, keys ice.Keys) *Plane {
	return &Plane{
		PartitionSize: partitionSize, now: now, handshaker: handshaker, keys: keys, Certificate: &handshake.Shared{MACs: keys.MACs},
		directory: newDirectory(), detours: xsync.NewMap[netip.AddrPort, *detour](),
		impairment: impairment{queueDrops: func() float64 { return 0 }}, standby: standby{pairs: ice.NewStandby(rand.Uint64)},
	}
}

// Load is what a Plane carries. Datagrams that are for nobody do not count, or any stranger could make a fleet seem full.
type Load struct {
	People int
	// Busy is the share of all loops' time that is in use, or 1 while video is shed for want of it.
	Busy float32
	// Worked is all the time that the loops have worked, apart from the Stray time that such datagrams took.
	Worked, Stray time.Duration
	Traffic
}

// Load returns the present load.
func (p *Plane) Load() Load {
	stray := time.Duration(p.meter.strayTime.Load())
	return Load{int(p.people.Load()), p.pressure(), time.Duration(p.meter.worked.Load()) - stray, stray, p.meter.traffic.read()}
}

// Deaf returns for how long in all the plane has dropped what clients sent it.
func (p *Plane) Deaf() time.Duration { return time.Duration(p.meter.deaf.Load()) }

// pressure counts a plane that sheds as full, however much time that has won back.
func (p *Plane) pressure() float32 {
	if p.triage.shedding.Load() {
		return 1
	}
	return p.meter.load()
}

// instant is a time on the worker's clock that any goroutine may read and write.
type instant struct{ atomic.Int64 }

func (i *instant) get() time.Duration   { return time.Duration(i.Load()) }
func (i *instant) set(to time.Duration) { i.Store(int64(to)) }

// HasRelays reports whether the worker has been told of any relay.
func (p *Plane) HasRelays() bool { return p.relays != nil }
