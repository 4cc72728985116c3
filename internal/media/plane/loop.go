package plane

import (
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/media/forward"
	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/udp"
)

// Sender is the sending half of a udp.Socket.
type Sender interface {
	Buffer() []byte
	Queue(to udp.Path, datagram []byte)
	Flush()
	DiscardOutput()
	TakeDropped() uint64
}

// Loop is one core's part in forwarding. It keeps nothing of any room from one pass to the next.
// Only its channel and its atomics may be used from other goroutines.
type Loop struct {
	plane  *Plane
	number int
	socket Sender
	rest   func(time.Duration)
	woken  chan struct{}
	// parked says that it waits to be woken, and that nobody has set about that. The first loop never is.
	parked atomic.Bool
	// passed is when it last read the clock, or 0 between passes.
	passed instant

	// stall is the end of the last one that it knows of.
	now, stall time.Duration
	// woke is when it last ended a rest, or 0 while it rests, and usualWork how long it tends to work between two.
	woke, usualWork time.Duration
	// roundTime is how long its last round took, and inputSince the earliest that what it is reading can have come.
	roundTime, inputSince time.Duration
	// metered is up to when the plane's meter has its time, and traffic what that has yet to be told of.
	metered time.Duration
	traffic Traffic

	// ready are the partitions that it has scheduled and has yet to queue.
	ready []*partition
	// batch are those that have their turn, and arrivals their input.
	batch    []ticket
	arrivals []*arrival
	// videoGivesWay says that input is being lost, and that the arrival in hand came too long ago for the loops to be keeping up.
	// Dropping video unread then leaves their time to audio, well before shedding could.
	videoGivesWay bool
	// current is the partition to blame for a panic.
	current *partition

	scratch forward.Scratch
	message ice.Message
}

// AddLoop adds a loop that sends on a socket of the port. The caller runs its passes.
func (p *Plane) AddLoop(s Sender) *Loop {
	l := &Loop{plane: p, number: len(p.loops), rest: actor.Rest, socket: s, woken: make(chan struct{}, 1)}
	l.parked.Store(l.number > 0)
	p.loops = append(p.loops, l)
	return l
}

// Woken has a value when an idle loop needs a Pass.
func (l *Loop) Woken() <-chan struct{} { return l.woken }

// Pass reads the port and serves one round of the run queue, and returns how long to rest before the next.
// A loop that the plane can do without is idle, and needs none until it is Woken.
func (l *Loop) Pass() (rest time.Duration, idle bool) {
	p := l.plane
	l.advance()
	l.metered = l.now
	if l.woke == 0 {
		l.woke = l.now
	}
	inputLeft := l.read()
	p.timers.run(l)
	l.queueReady()
	began := l.now
	workLeft := l.serveRound()
	l.flush()
	l.roundTime = l.now - began
	p.meter.charge(l)
	l.passed.set(0)
	if l.number == 0 && !inputLeft {
		p.delay.caughtUp(p, l.now)
	}
	if inputLeft {
		p.recruit()
	}
	if inputLeft || workLeft {
		return 0, false
	}
	return l.nextRest()
}

func (l *Loop) queueReady() {
	if len(l.ready) > 0 {
		l.plane.queue.push(l.now, l.ready...)
		clear(l.ready)
		l.ready = l.ready[:0]
	}
}

// serveRound gives turns, beside the other loops, until all partitions that were waiting have had one,
// or those that are recovering have used up their time. It reports whether any waits for a turn.
func (l *Loop) serveRound() (left bool) {
	p, began, recoveryEnds := l.plane, l.now, never
	for end := p.queue.roundEnd(); ; {
		var since time.Duration
		l.batch, since, left = p.queue.take(l.batch[:0], end, len(p.loops))
		if len(l.batch) == 0 {
			return left
		}
		l.advance()
		if left && l.waited(since) > p.pace.timeout(l.now) {
			p.recruit()
		}
		if recoveryEnds == never && l.batch[0].recovering.Load() {
			recoveryEnds = l.now + max(recoveryTime, l.now-began)
		}
		l.serve(l.batch)
		if l.now >= recoveryEnds {
			end.recovering = 0
		}
		clear(l.batch)
		l.queueReady()
	}
}

// waited returns how long a partition has been in the queue while this loop was at work. A wait for a rest to end is no sign of load.
func (l *Loop) waited(since time.Duration) time.Duration { return l.now - max(since, l.woke) }

// buffer returns an empty buffer in which to build a datagram for send.
func (l *Loop) buffer() []byte { return l.socket.Buffer() }

// send is the one way out.
func (l *Loop) send(to udp.Path, datagram []byte) {
	l.traffic.sent(len(datagram))
	l.socket.Queue(to, datagram)
}

// flush hands the kernel what has been sent, unless a stall has come between.
func (l *Loop) flush() {
	l.advance()
	l.socket.Flush()
	l.advance()
}
