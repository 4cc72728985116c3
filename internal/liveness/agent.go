package liveness

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// BeatEvery is how often an agent sends a heartbeat, and reads its socket.
	BeatEvery = 10 * time.Millisecond
	// sealAhead is how many heartbeats are sealed together. After a rest the caches are cold, and the first costs as much as the other 24.
	sealAhead = 25
	// watchLifetime is how long a Watch holds if it is not repeated.
	watchLifetime = 3 * health.ProbeEvery
	// maxBatches bounds the reading in one tick, so that a flood cannot stop the heartbeats.
	maxBatches = 16
)

// Socket is the part of udp.Socket that this package uses.
type Socket interface {
	Receive() []udp.Datagram
	Buffer() []byte
	Queue(to udp.Path, datagram []byte)
	Flush()
}

// Agent is a worker's side: it sends heartbeats, observes other workers', and answers
// probes. It polls, since being woken for each datagram would cost several times as much.
type Agent struct {
	// Worker is the id of the worker that it speaks for.
	Worker uint64
	Keys   Sealer
	// Healthy reports whether every forwarding loop is making progress. Otherwise the agent is silent.
	Healthy func() bool
	// TakeDelay returns the longest that a loop has kept its input waiting since the last call.
	TakeDelay func() time.Duration
	// Report sends a Silence to every store node. It must not block.
	Report func(*clusterpb.Silence)
	// Readings takes a datagram of that kind. It must not block, or keep the datagram.
	Readings func(datagram []byte)
	// Rest sleeps between ticks. It may return early.
	Rest func(time.Duration)
	// FirstTick is when the ticks begin, or zero for at once.
	FirstTick time.Time

	watch atomic.Pointer[watch]
	// sealed has the next heartbeats, of which the last has this sequence number.
	sealed     [][]byte
	sequence   uint64
	subjects   subjects
	steadiness steadiness
	latest     atomic.Pointer[Steadiness]
}

type watch struct {
	observers []netip.AddrPort
	expires   time.Time
}

// Watch takes the store's choice of observers. Any goroutine may call it.
func (a *Agent) Watch(m *clusterpb.Watch) {
	w := &watch{expires: time.Now().Add(watchLifetime)}
	for _, spelled := range m.GetObservers() {
		if address, err := netip.ParseAddrPort(spelled); err == nil {
			w.observers = append(w.observers, address)
		}
	}
	a.watch.Store(w)
}

// Observers returns where the heartbeats go now. Any goroutine may call it.
func (a *Agent) Observers() []netip.AddrPort {
	if w := a.watch.Load(); w != nil && time.Now().Before(w.expires) {
		return w.observers
	}
	return nil
}

// Steadiness returns what the agent has lately seen of its machine. Any goroutine may call it.
func (a *Agent) Steadiness() Steadiness {
	if s := a.latest.Load(); s != nil {
		return *s
	}
	return Steadiness{}
}

// Run serves on a socket until ctx ends.
func (a *Agent) Run(ctx context.Context, socket Socket) {
	a.subjects = subjects{all: map[uint64]*subject{}, ticked: time.Now()}
	for next := cmp.Or(a.FirstTick, time.Now()); ctx.Err() == nil; {
		if wait := time.Until(next); wait > 0 {
			a.Rest(wait)
			continue
		}
		// A late tick is not made up for.
		next = next.Add(time.Since(next).Truncate(BeatEvery) + BeatEvery)
		a.tick(socket)
	}
}

func (a *Agent) tick(socket Socket) {
	now, healthy, observers := time.Now(), a.Healthy(), a.Observers()
	if healthy {
		afar := slices.ContainsFunc(observers, func(o netip.AddrPort) bool { return !o.Addr().IsLoopback() })
		if s := a.steadiness.tick(now, a.TakeDelay(), afar, machineTimes); s != a.Steadiness() {
			a.latest.Store(new(s))
		}
	}
	if healthy && len(observers) > 0 {
		sealed := a.nextHeartbeat()
		for _, observer := range observers {
			socket.Queue(udp.Path{Remote: observer}, append(socket.Buffer(), sealed...))
		}
	}
	caughtUp := receive(socket, func(d *udp.Datagram) {
		if h, ok := openHeartbeat(a.Keys, d.Data); ok {
			a.subjects.hear(arrival(d, now), h)
		} else if healthy && isProbeFor(a.Worker, d.Data) {
			socket.Queue(d.Path(), appendAnswer(socket.Buffer(), d.Data))
		} else if len(d.Data) > 0 && d.Data[0] == KindReadings {
			a.Readings(d.Data)
		}
	})
	socket.Flush()
	if caughtUp {
		for _, report := range a.subjects.tick(now) {
			a.Report(report)
		}
	}
}

// arrival returns when a datagram came. Taking the time of the poll for that would add up to a beat to every verdict.
// The kernel goes by the wall clock, which may be stepped, so its word counts for no more than that beat.
func arrival(d *udp.Datagram, now time.Time) time.Time {
	if d.Arrived == 0 {
		return now
	}
	return now.Add(-min(max(now.Sub(time.Unix(0, d.Arrived)), 0), BeatEvery))
}

func (a *Agent) nextHeartbeat() (sealed []byte) {
	if len(a.sealed) == 0 {
		for range sealAhead {
			a.sequence++
			a.sealed = append(a.sealed, heartbeat{a.Worker, a.sequence}.seal(a.Keys))
		}
	}
	sealed, a.sealed = a.sealed[0], a.sealed[1:]
	return sealed
}

// receive handles what is waiting, and reports whether that was all of it.
func receive(socket Socket, handle func(*udp.Datagram)) (caughtUp bool) {
	for range maxBatches {
		datagrams := socket.Receive()
		for i := range datagrams {
			handle(&datagrams[i])
		}
		if len(datagrams) < udp.Batch {
			return true
		}
	}
	return false
}
