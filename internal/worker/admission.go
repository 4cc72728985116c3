package worker

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/room"
)

const (
	// joinsPerTurn is how many joins one heartbeat lets in for each turn: about
	// as many as a core can shake hands with until the next.
	joinsPerTurn = 16
	// maxQueuedJoins is some seconds' worth, and more than any one room may take of it.
	maxQueuedJoins = 4096
	// turnLimit ends the turn of a handshake whose client has made it wait.
	turnLimit = 20 * time.Millisecond
)

// admissionQueue keeps a rush of joins from starving the loops and the heartbeats. Go
// runs its goroutines in order of arrival, so a thousand handshakes that are ready
// together would put a second's work ahead of both. Joins therefore come in with
// the heartbeats, and handshakes compute in turns. Rooms take turns too, and resumes never wait here.
type admissionQueue struct {
	// turns holds a value for each handshake that is computing, and queued counts those that would like to.
	turns  chan struct{}
	queued atomic.Int32

	mu     sync.Mutex
	tokens int
	rush   rush
	// age is the time by the heartbeats.
	age time.Duration
	// rooms holds the joins that wait, and order the rooms' turns. waiting counts them all.
	rooms   map[string][]queuedJoin
	order   []string
	waiting int
}

type queuedJoin struct {
	session *session
	enter   func()
	came    time.Duration
}

func (j queuedJoin) abandoned() bool { return j.session.ended.Load() }

// ready is false while its gateway's link has no space for a roster.
func (j queuedJoin) ready() bool { return !j.session.gateway.conn.Full(j.session.room) }

// returning reports a repeat, which may be that of a guest, or of somebody who is in already.
func (j queuedJoin) returning() bool { return j.session.join.GetAdmission().GetRetry() }

// newAdmissionQueue leaves half of the cores to the calls in progress, but has at least two turns on two cores.
// With one, busy loops would slow a rush to 160 joins a second while a third of the CPU stood idle.
func newAdmissionQueue(cores int) *admissionQueue {
	return &admissionQueue{turns: make(chan struct{}, max(cores/2, min(cores, 2))), tokens: joinsPerTurn, rooms: map[string][]queuedJoin{}}
}

// enqueue calls enter now or at a later beat, unless too many are waiting.
func (d *admissionQueue) enqueue(s *session, enter func()) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	queue := d.rooms[s.room]
	if d.waiting >= maxQueuedJoins || len(queue) >= room.MaxParticipants {
		return false
	}
	if len(queue) == 0 {
		d.order = append(d.order, s.room)
	}
	d.rooms[s.room], d.waiting = append(queue, queuedJoin{s, enter, d.age}), d.waiting+1
	d.admit()
	return true
}

// beat lets in as many as the loops' load and the handshakes' backlog leave room for.
func (d *admissionQueue) beat(load float32) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.age += heartbeatInterval
	d.order = slices.DeleteFunc(d.order, func(name string) bool {
		return !d.keep(name, slices.DeleteFunc(d.rooms[name], d.dismiss))
	})
	most := joinsPerTurn * cap(d.turns)
	d.tokens = max(int(float32(most)*(1-load)), most/4) - int(d.queued.Load())
	d.rush.beat(d.waiting > 0)
	d.admit()
	joinsWaiting.Set(float64(d.waiting))
}

// dismiss reports whether a join has no more need of its place. It refuses one that a rush has kept for too long.
func (d *admissionQueue) dismiss(j queuedJoin) bool {
	if j.abandoned() {
		return true
	}
	overdue := d.rush.lasts() && d.age-j.came > longestHold && !j.returning()
	if overdue {
		refusedJoinQueue.Inc()
		j.session.finish(closed(j.session.epoch, crowded()))
	}
	return overdue
}

func (d *admissionQueue) throttle(r rush) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.rush = r
}

// keep replaces a room's queue with what is left of it, and reports whether that is anything.
func (d *admissionQueue) keep(name string, left []queuedJoin) bool {
	d.waiting += len(left) - len(d.rooms[name])
	if d.rooms[name] = left; len(left) == 0 {
		delete(d.rooms, name)
	}
	return len(left) > 0
}

// admit takes one join from each room in turn.
func (d *admissionQueue) admit() {
	mayEnter := func(j queuedJoin) bool { return (d.rush.allows() || j.returning()) && j.ready() }
	for blocked := 0; d.tokens > 0 && blocked < len(d.order); {
		name := d.order[0]
		queue := d.rooms[name]
		if i := slices.IndexFunc(queue, mayEnter); i < 0 {
			blocked++
		} else {
			queue[i].enter()
			d.rush.count()
			queue, d.tokens, blocked = slices.Delete(queue, i, i+1), d.tokens-1, 0
		}
		if d.order = d.order[1:]; d.keep(name, queue) {
			d.order = append(d.order, name)
		}
	}
}

// turn waits until a handshake may compute, and returns what ends its turn.
func (d *admissionQueue) turn() (end func()) {
	d.queued.Add(1)
	d.turns <- struct{}{}
	d.queued.Add(-1)
	leave := sync.OnceFunc(func() { <-d.turns })
	limit := time.AfterFunc(turnLimit, leave)
	return func() {
		limit.Stop()
		leave()
	}
}
