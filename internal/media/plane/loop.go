package plane

import (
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
	// It polls more often while a room that has been taken over comes back, since each
	// client's check, and then each keyframe, waits for a pass.
	eagerPollInterval, eagerSpan = 500 * time.Microsecond, 250 * time.Millisecond
	// maxBatches bounds a pass, so that a flood cannot keep a loop from its timers.
	maxBatches = 8
	staleInput = 400 * time.Millisecond

	// A loop that has not come round to its clock for stuckAfter stops the heartbeats.
	stuckAfter = 150 * time.Millisecond
	// StallTimeout is how long a loop may find that it slept, before it assumes that it may have been replaced.
	StallTimeout = 300 * time.Millisecond
)

// Socket is a loop's side of udp.Socket.
type Socket interface {
	Receive() []udp.Datagram
	Buffer() []byte
	Queue(to udp.Path, datagram []byte)
	Flush()
	Discard()
	TakeDropped() uint64
	TakeOverflows() uint32
}

// Loop forwards for the partitions on one socket. Only its inbox, its addresses and
// its atomics may be used from other goroutines.
type Loop struct {
	plane     *Plane
	socket    Socket
	addresses []string
	rest      func(time.Duration)
	inbox     *actor.Mailbox[task]

	// reserved is the places that small partitions keep for people yet to come.
	people, reserved atomic.Int32
	// passed is when the loop last read the clock, or 0 while the loop has nothing to do.
	passed atomic.Int64

	now, tickDue, heard               time.Duration
	usualPass, eagerUntil, awakeUntil time.Duration
	turns                             turns
	meter                             meter
	delay                             delay
	triage                            triage
	impairment                        impairment

	partitions []*partition
	swept      bool
	// inputLeft says that the last reading did not empty the socket.
	inputLeft bool
	// emptied is when one last did.
	emptied   time.Duration
	byUfrag   map[string]*peer
	byAddress map[netip.AddrPort]*peer
	// current is the partition to blame for a panic.
	current *partition

	scratch           forward.Scratch
	request, response stun.Message
}

// AddLoop adds a loop for a socket that clients reach at some addresses. The caller runs its passes.
func (p *Plane) AddLoop(s Socket, addresses []string) *Loop {
	l := &Loop{
		plane: p, rest: actor.Rest, socket: s, addresses: addresses, inbox: actor.NewMailbox[task](),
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

// Pass does all that is waiting, and returns how long to rest before the next.
// A loop without rooms is idle, and needs none until it is Woken.
func (l *Loop) Pass() (rest time.Duration, idle bool) {
	if rest = l.pass(); len(l.partitions) > 0 {
		return rest, false
	}
	l.passed.Store(0)
	l.delay.since = 0
	l.meter.idle()
	l.triage.idle()
	l.impairment.tally.Store(nil)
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
	l.noteInput(more)
	if l.advance(); l.now >= l.tickDue {
		l.tickDue = l.now + forward.TickInterval
		each(l, l.partitions, l.tick)
		l.surveySuffering()
	}
	lag := l.flush(more)
	l.socket.Flush()
	l.sweep()

	if l.advance(); !more {
		l.delay.caughtUp(l)
	}
	l.turns.lastPass = l.now - start
	if w, ended := l.meter.observe(l, l.now-start, lag, more); ended {
		l.triage.observe(l.partitions, w)
	}
	switch {
	case more || len(l.turns.tasked)+l.turns.backlogged > 0:
		return 0
	case l.now < l.eagerUntil:
		return eagerPollInterval
	case l.now-l.heard > idleAfter:
		return idlePollInterval
	}
	l.usualPass += (min(l.now-start, holdLimit) - l.usualPass) / passInertia
	return holdLimit - (l.now - start) - l.usualPass
}

// settling reports that rooms have just been taken over, whose keyframes make a backlog that passes.
func (l *Loop) settling() bool { return l.now < l.eagerUntil+settleSpan }

// noteInput takes whether the socket still has input. If it has had for staleInput, all of that is
// dropped, or a loop that cannot keep up would forward only what is too late to be played.
func (l *Loop) noteInput(left bool) {
	if left && l.inputLeft && l.now-l.emptied > staleInput {
		l.socket.Flush()
		l.socket.Discard()
		discards.Inc()
		l.emptied = l.now
	} else if !left || !l.inputLeft {
		l.emptied = l.now
	}
	l.inputLeft = left
}

// advance reads the clock, and reports a stall. After one the loop may be a
// zombie: it drops what it had queued, and waits to hear from each client afresh.
func (l *Loop) advance() (stalled bool) {
	now := l.plane.now()
	passed := time.Duration(l.passed.Swap(int64(max(now, 1))))
	stalled = passed != 0 && now-passed > StallTimeout //mutant:stall-timeout
	if stalled {
		stalls.Inc()
		l.socket.Discard()
		for _, partition := range l.partitions {
			partition.media.Silence()
			partition.dropPathSwitches()
			partition.toPrevious.stale = true      //mutant:stale-to-previous
			partition.toNext.stale = partition.cut //mutant:stale-to-next
		}
	}
	l.now = now
	return stalled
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

// enter reports whether a partition may run, and notes that it is running, and so needs a flush.
func (l *Loop) enter(part *partition) bool {
	l.current = part
	l.turns.activate(part, l.now)
	return !part.closed
}

func (l *Loop) tick(part *partition) {
	if (part.turn.active || l.now >= part.turn.due) && l.enter(part) {
		part.tick()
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
	l.meter.received += len(d.Data) + bwe.Headers
	if d.Data[0] < 4 {
		l.receiveCheck(d)
		return
	}
	p := l.byAddress[d.From]
	if p == nil || !l.enter(p.partition) {
		return
	}
	l.heard = l.now
	p.received++
	p.partition.burden.packets++
	switch first := d.Data[0]; {
	case first >= 128 && first < 192:
		if forward.IsRTP(d.Data) {
			l.stayAwake(awakeAfterMedia)
		}
		if p.receiveMedia(d.Data) {
			p.heardMedia(d.Path())
		}
	case first >= 20 && first < 64:
		l.stayAwake(awakeAfterTasks)
		p.receiveDTLS(d.Data)
	}
}

func (l *Loop) add(partition *partition) {
	partition.running = true
	partition.media.Use(&l.scratch)
	partition.media.LimitFlush(minPackets)
	if partition.burden.arrived = l.now; partition.burden.inherited {
		l.eagerUntil = l.now + eagerSpan
	}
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
