package worker

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/room"
)

const (
	// JoinsPerTurn is how many joins one heartbeat lets in for each turn: about
	// as many as a core can shake hands with until the next.
	JoinsPerTurn = 16
	joinTime     = HeartbeatInterval / JoinsPerTurn
	// MaxQueuedJoins is some seconds' worth, and more than any one room may take of it.
	MaxQueuedJoins = 4096
	// longestHold is how long the store's limit may keep a join without an answer.
	longestHold = 4 * time.Second
)

// joinQueue keeps a rush of joins from starving the loops and the heartbeats. Go
// runs its goroutines in order of arrival, so a thousand handshakes that are ready
// together would put a second's work ahead of both. Joins therefore come in with
// the heartbeats, and handshakes compute in turns. Rooms take turns too, and resumes never wait here.
type joinQueue struct {
	// turns holds a value for each handshake that is computing, and queued counts those that would like to.
	turns  chan struct{}
	queued atomic.Int32

	mu     sync.Mutex
	tokens int
	// Until limitedUntil each join takes a credit too. Those come at the store's rate, in joins a second.
	limitedUntil time.Duration
	rate, credit float64
	// crowdUntil is longestHold after the last refusal for lack of capacity.
	crowdUntil time.Duration
	// age is the time by the heartbeats.
	age time.Duration
	// rooms holds the joins that wait, and order the rooms' turns. waiting counts them all.
	rooms   map[string][]queuedJoin
	order   []string
	waiting int
}

// join is what the queue needs of an owner.Session.
type join interface {
	Room() string
	IsRetry() bool
	Ended() bool
	LinkFull() bool
	RefuseCrowded()
}

type queuedJoin struct {
	join
	enter func()
	came  time.Duration
}

// newJoinQueue leaves half of the cores to the calls in progress, but has at least two turns on two cores.
// With one, busy loops would slow a rush to 160 joins a second while a third of the CPU stood idle.
func newJoinQueue(cores int) *joinQueue {
	return &joinQueue{turns: make(chan struct{}, max(cores/2, min(cores, 2))), tokens: JoinsPerTurn, rooms: map[string][]queuedJoin{}}
}

// enqueue calls enter now or at a later beat, unless too many are waiting.
func (d *joinQueue) enqueue(s join, enter func()) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	queue := d.rooms[s.Room()]
	if d.waiting >= MaxQueuedJoins || len(queue) >= room.MaxParticipants {
		return false
	}
	if len(queue) == 0 {
		d.order = append(d.order, s.Room())
	}
	d.rooms[s.Room()], d.waiting = append(queue, queuedJoin{s, enter, d.age}), d.waiting+1
	d.admit()
	return true
}

// beat lets in as many as the loops' load and the handshakes' backlog leave room for.
func (d *joinQueue) beat(load float32) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.age += HeartbeatInterval
	d.order = slices.DeleteFunc(d.order, func(name string) bool {
		return !d.keep(name, slices.DeleteFunc(d.rooms[name], d.dismiss))
	})
	most := JoinsPerTurn * cap(d.turns)
	d.tokens = max(int(float32(most)*(1-load)), most/4) - int(d.queued.Load())
	d.credit = min(d.credit, 1) + d.rate*HeartbeatInterval.Seconds()
	d.admit()
	joinsWaiting.Set(float64(d.waiting))
}

// dismiss reports whether a join has no more need of its place. It refuses one that the store's limit has kept for too long.
func (d *joinQueue) dismiss(j queuedJoin) bool {
	if j.Ended() {
		return true
	}
	overdue := d.limited() && d.age-j.came > longestHold && !j.IsRetry()
	if overdue {
		j.RefuseCrowded()
	}
	return overdue
}

// throttle limits joins to a rate, for a time.
func (d *joinQueue) throttle(perSecond float64, valid time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.rate, d.credit, d.limitedUntil = perSecond, min(d.credit, math.Ceil(perSecond)), d.age+valid
}

// refuses reports whether a join that has just come must be turned away. A crowd that was being refused
// is far more than the store's rate can let in, so those who would have to wait are still refused.
func (d *joinQueue) refuses(full bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	full = full || d.age < d.crowdUntil && d.limited() && d.credit < float64(d.waiting+1)
	if full {
		d.crowdUntil = d.age + longestHold
	}
	return full
}

func (d *joinQueue) limited() bool { return d.age < d.limitedUntil }

// keep replaces a room's queue with what is left of it, and reports whether that is anything.
func (d *joinQueue) keep(name string, left []queuedJoin) bool {
	d.waiting += len(left) - len(d.rooms[name])
	d.rooms[name] = left
	if len(left) == 0 {
		delete(d.rooms, name)
	}
	return len(left) > 0
}

// admit takes one join from each room in turn.
func (d *joinQueue) admit() {
	mayEnter := func(j queuedJoin) bool { return !j.LinkFull() }
	for blocked := 0; d.tokens > 0 && (d.credit >= 1 || !d.limited()) && blocked < len(d.order); {
		name := d.order[0]
		queue := d.rooms[name]
		if i := slices.IndexFunc(queue, mayEnter); i < 0 {
			blocked++
		} else {
			queue[i].enter()
			d.credit = max(d.credit-1, 0)
			queue, d.tokens, blocked = slices.Delete(queue, i, i+1), d.tokens-1, 0
		}
		d.order = d.order[1:]
		if d.keep(name, queue) {
			d.order = append(d.order, name)
		}
	}
}

// turn waits until a handshake may compute, and returns what ends its turn.
func (d *joinQueue) turn() (end func()) {
	d.queued.Add(1)
	d.turns <- struct{}{}
	d.queued.Add(-1)
	return func() { <-d.turns }
}

// JoinsWaiting returns how many joins wait for their turn.
func (w *Worker) JoinsWaiting() int {
	w.joins.mu.Lock()
	defer w.joins.mu.Unlock()
	return w.joins.waiting
}

// AdmitJoins lets in as many of the waiting joins as the worker's load, from 0 to 1, leaves room for.
func (w *Worker) AdmitJoins(load float32) { w.joins.beat(load) }
