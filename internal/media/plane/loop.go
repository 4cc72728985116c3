package plane

import (
	"context"
	"math"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pion/stun/v4"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/media/bwe"
	"github.com/lanternwork/lantern/internal/media/forward"
	"github.com/lanternwork/lantern/internal/prefetch"
	"github.com/lanternwork/lantern/internal/udp"
)

const (
	// A loop polls its socket, because being woken for each packet costs more
	// than forwarding it. It rests for as long as lets a packet that just missed
	// one pass leave at the end of the next within holdLimit.
	holdLimit = 3250 * time.Microsecond
	// The next pass is expected to last as long as the last few did, on average.
	passInertia = 16
	// It polls less often once nothing has come for a while.
	idlePollInterval, idleAfter = 8 * time.Millisecond, 200 * time.Millisecond
	// maxBatches bounds a pass, so that a flood cannot keep a loop from its timers.
	maxBatches = 8
	// A loop that never rests may still keep up, as longer passes cost less for
	// each packet. It is behind if a pass leaves input waiting, or lasts this long.
	longPass = 25 * time.Millisecond

	// A loop that has not come round to its clock for stuckAfter stops the heartbeats.
	stuckAfter = 150 * time.Millisecond
	// StallTimeout is how long a loop may find that it slept, before it assumes that it may have been replaced.
	StallTimeout = 300 * time.Millisecond

	// A stuck loop has lost its rooms within half a second, and only wastes a core. After this long the process exits.
	loopPatience = 5 * time.Second

	loadWindow = 250 * time.Millisecond
)

// Socket is a loop's side of udp.Socket.
type Socket interface {
	Receive() []udp.Datagram
	Buffer() []byte
	Queue(to udp.Path, datagram []byte)
	Flush()
	Discard()
	TakeDropped() uint64
}

// Loop forwards for the partitions on one socket. Only its inbox, its addresses and
// its atomics may be used from other goroutines.
type Loop struct {
	plane     *Plane
	socket    Socket
	addresses []string
	inbox     *actor.Mailbox[task]

	// reserved is the places that small partitions keep for people yet to come.
	people, reserved atomic.Int32
	// passed is when the loop last read the clock, or 0 while the loop has nothing to do.
	passed atomic.Int64
	busy   atomic.Uint32
	// carried is how many people that load was measured with.
	carried atomic.Int32
	// overloaded says that a shedder has taken layers away.
	overloaded atomic.Bool

	now, tickDue, heard time.Duration
	worked, measured    time.Duration
	usualPass, lastPass time.Duration
	// behind is the part of worked that was spent in passes that fell behind.
	behind     time.Duration
	shedder    shedder
	traffic    traffic
	impairment impairment

	partitions []*partition
	// tasked are those with tasks to run, and backlogged counts those with video left over.
	tasked     []*partition
	backlogged int
	swept      bool
	byUfrag    map[string]*peer
	byAddress  map[netip.AddrPort]*peer
	// current is the partition to blame for a panic.
	current *partition

	scratch           forward.Scratch
	request, response stun.Message
}

// AddLoop adds a loop for a socket that clients reach at some addresses. The caller runs its passes.
func (p *Plane) AddLoop(s Socket, addresses []string) *Loop {
	l := &Loop{
		plane: p, socket: s, addresses: addresses, inbox: actor.NewMailbox[task](),
		byUfrag: map[string]*peer{}, byAddress: map[netip.AddrPort]*peer{},
	}
	p.loops = append(p.loops, l)
	return l
}

// Woken has a value when an idle loop needs a Pass.
func (l *Loop) Woken() <-chan struct{} { return l.inbox.Filled }

func (l *Loop) progressing(now time.Duration) bool {
	passed := time.Duration(l.passed.Load())
	return passed == 0 || now-passed < stuckAfter
}

// load is the share of its time that the loop has lately been busy.
func (l *Loop) load() float32 { return math.Float32frombits(l.busy.Load()) }

func (l *Loop) run(ctx context.Context) {
	defer actor.Watch("a forwarding loop", &l.passed, loopPatience)()
	for ctx.Err() == nil {
		if spare, idle := l.Pass(); !idle {
			rest(spare)
			continue
		}
		select {
		case <-l.Woken():
		case <-ctx.Done():
		}
	}
}

// Pass does all that is waiting, and returns how long to rest before the next.
// A loop without rooms is idle, and needs none until it is Woken.
func (l *Loop) Pass() (rest time.Duration, idle bool) {
	if rest = l.pass(); len(l.partitions) > 0 {
		return rest, false
	}
	l.passed.Store(0)
	l.busy.Store(0)
	l.impairment.tally.Store(nil)
	l.shedder = shedder{}
	l.overloaded.Store(false)
	return 0, true
}

func (l *Loop) pass() time.Duration {
	start := l.plane.now()
	more := true
	for batch := 0; more && batch < maxBatches; batch++ {
		datagrams := l.socket.Receive()
		more = len(datagrams) == udp.Batch
		if l.advance() {
			datagrams = nil
		}
		// After the read, so that the task that made a peer runs before its first check.
		l.runTasks(start)
		l.prefetch(datagrams)
		each(l, datagrams, l.receive)
	}
	if l.advance(); l.now >= l.tickDue {
		l.tickDue = l.now + forward.TickInterval
		each(l, l.partitions, l.tick)
		l.surveySuffering()
	}
	each(l, l.partitions, l.flush)
	l.socket.Flush()
	l.sweep()

	l.advance()
	leftOver := l.noteBacklogs(l.now - start)
	l.measure(l.now-start, more)
	switch {
	case more || leftOver:
		return 0
	case l.now-l.heard > idleAfter:
		return idlePollInterval
	}
	l.usualPass += (min(l.now-start, holdLimit) - l.usualPass) / passInertia
	return holdLimit - (l.now - start) - l.usualPass
}

// advance reads the clock, and reports a stall. After one the loop may be a
// zombie: it drops what it had queued, and waits to hear from each client afresh.
func (l *Loop) advance() (stalled bool) {
	now := l.plane.now()
	passed := time.Duration(l.passed.Swap(int64(max(now, 1))))
	if stalled = passed != 0 && now-passed > StallTimeout; stalled {
		stalls.Inc()
		l.socket.Discard()
		for _, partition := range l.partitions {
			partition.media.Silence()
			partition.dropPathSwitches()
			partition.toPrevious.stale, partition.toNext.stale = true, partition.cut
		}
	}
	l.now = now
	return stalled
}

func (l *Loop) measure(worked time.Duration, backlog bool) {
	l.worked += worked
	if backlog || worked > longPass {
		l.behind += worked
	}
	if window := l.now - l.measured; window >= loadWindow {
		l.busy.Store(math.Float32bits((l.load() + min(float32(l.worked)/float32(window), 1)) / 2))
		l.carried.Store((l.carried.Load() + l.people.Load()) / 2)
		l.traffic.publish()
		sendDrops.Add(float64(l.socket.TakeDropped()))
		if socket, ok := l.socket.(*udp.Socket); ok {
			receiveDrops.Add(float64(socket.TakeOverflows()))
		}
		l.shedder.rest(l.load(), l.now)
		steps := l.shedder.observe(float32(l.behind)/float32(window), l.now)
		l.overloaded.Store(l.shedRooms(window) || steps > 0)
		l.worked, l.behind, l.measured = 0, 0, l.now
	}
}

// each handles items in order. A panic ends the room that was being served,
// and costs the other rooms nothing.
func each[T any](l *Loop, items []T, handle func(T)) {
	for len(items) > 0 {
		func() {
			defer l.contain()
			for len(items) > 0 {
				item := items[0]
				items, l.current = items[1:], nil
				handle(item)
			}
		}()
	}
}

func (l *Loop) contain() {
	cause := recover()
	if cause == nil {
		return
	}
	if l.current == nil {
		panic(cause)
	}
	l.remove(l.current)
	l.current.Owner.Notify(Failed{actor.Panicked(cause)})
}

// enter reports whether a partition may run, and notes that it is running.
func (l *Loop) enter(partition *partition) bool {
	l.current = partition
	return !partition.closed
}

func (l *Loop) tick(partition *partition) {
	if l.enter(partition) {
		partition.tick()
	}
}

func (l *Loop) flush(partition *partition) {
	if l.enter(partition) {
		partition.flush()
	}
}

// prefetch has the cache misses of a batch overlap, in place of coming one by one.
func (l *Loop) prefetch(datagrams []udp.Datagram) {
	var peers [udp.Batch]*peer
	for i, d := range datagrams {
		peers[i] = l.byAddress[d.From]
		prefetch.Value(peers[i])
	}
	arrivals := make([]forward.Arrival, 0, udp.Batch)
	for i, d := range datagrams {
		if p := peers[i]; p != nil && p.member != nil {
			prefetch.Value(p.partition)
			arrivals = append(arrivals, forward.Arrival{Member: p.member, Datagram: d.Data})
		}
	}
	forward.Prefetch(arrivals)
}

// receive sorts a datagram by its first byte (RFC 7983). Only STUN is taken
// from an address that has not passed STUN.
func (l *Loop) receive(d udp.Datagram) {
	if len(d.Data) == 0 {
		return
	}
	l.traffic.received += len(d.Data) + bwe.Headers
	if d.Data[0] < 4 {
		l.receiveCheck(d)
		return
	}
	p := l.byAddress[d.From]
	if p == nil || !l.enter(p.partition) {
		return
	}
	l.heard = l.now
	switch first := d.Data[0]; {
	case first >= 128 && first < 192:
		if p.receiveMedia(d.Data) {
			p.heardMedia(d.Path())
		}
	case first >= 20 && first < 64:
		p.receiveDTLS(d.Data)
	}
}

func (l *Loop) add(partition *partition) {
	partition.running = true
	partition.media.Use(&l.scratch)
	partition.media.LimitFlush(l.packetShare())
	l.partitions, l.heard = append(l.partitions, partition), l.now
	for _, p := range partition.peers {
		l.byUfrag[p.handle.ufrag] = p
	}
}

// remove runs none of the forwarder's code, as that may be what panicked.
func (l *Loop) remove(partition *partition) {
	partition.closed, l.swept = true, false
	for _, p := range partition.peers {
		p.close()
	}
}

// sweep forgets closed partitions, which could not be done while going through them.
func (l *Loop) sweep() {
	if !l.swept {
		l.partitions, l.swept = slices.DeleteFunc(l.partitions, func(partition *partition) bool { return partition.closed }), true
	}
}
