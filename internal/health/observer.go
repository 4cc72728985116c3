package health

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/spell"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// HeartbeatEvery is how often a worker sends a heartbeat on its links to the store.
	HeartbeatEvery = 25 * time.Millisecond
	// WatchedHeartbeatEvery is how often it does while other workers watch it.
	WatchedHeartbeatEvery = 8 * HeartbeatEvery
	// FailAfter is the silence after which a store node gives a worker up, with no other evidence.
	FailAfter = 300 * time.Millisecond
	// RestEvery is the longest wait between ticks or steps. Waking up is most of
	// what a quiet node spends.
	RestEvery = 50 * time.Millisecond

	// stallAfter is the gap between ticks that shows the observer itself was not running.
	stallAfter = RestEvery + 30*time.Millisecond
	// dialGrace is how long a new observer waits for workers to find it.
	dialGrace = 700 * time.Millisecond
	// ForgetAfter is how long a silent worker with no rooms is remembered.
	ForgetAfter = 10 * time.Second
	// dateFor is how long the time of its last heartbeat is, for the bills of any rooms that wait for a worker.
	dateFor = 24 * time.Hour
)

// Observation is what one observer knows of one worker.
type Observation struct {
	ID uint64
	// Hello is nil for an owner that never connected, and Heartbeat until the first one.
	Hello     *clusterpb.Hello
	Heartbeat *clusterpb.Heartbeat
	// Started is when the worker's process started.
	Started time.Time
	// Silence leaves out the time for which the observer was stalled.
	Silence time.Duration
	// Returned means that it owns a room, and that its Silence counts from before the observer forgot it.
	Returned bool
	// Closed means that the worker had a link and now has none.
	Closed bool
	// Suspected means that other workers no longer hear it, and Overdue that it has
	// also left this node's probes unanswered for longer than it has lately stalled.
	Suspected, Overdue bool
	// Timeout is how long that is, while it is Suspected.
	Timeout time.Duration
	// Missed is Suspected on the word of a single observer. Workers that are
	// cut off together take most of each other's observers along.
	Missed bool
}

// Lost reports whether the observer votes that the worker has failed.
func (o *Observation) Lost() bool { return o.Closed || o.Silence >= o.timeout() }

func (o *Observation) timeout() time.Duration { return max(FailAfter, o.ownTimeout()) }

// Lost returns a follower's suspicion report: the workers in its view that it votes have failed.
func Lost(view []Observation) (lost []uint64) {
	for _, o := range view {
		if o.Lost() {
			lost = append(lost, o.ID)
		}
	}
	return lost
}

// Doubted returns the workers that other nodes should ask for a heartbeat. They
// would otherwise have no vote until their next one is due.
func Doubted(view []Observation) (doubted []uint64) {
	for _, o := range view {
		if o.Silence >= doubtAfter && !o.Closed && !o.Suspected && o.Heartbeat.GetObservers() > 0 {
			doubted = append(doubted, o.ID)
		}
	}
	return doubted
}

// Rest returns how long an observer with this view may wait for its next tick.
func Rest(view []Observation) time.Duration {
	rest := RestEvery
	for _, o := range view {
		if !o.Lost() {
			rest = min(rest, o.timeout()-o.Silence)
		}
	}
	return rest
}

// Observer is one store node's view of the workers. Every node keeps one,
// leading or not, so an election does not restart anybody's timeout.
type Observer struct {
	// watched is sorted by id.
	watched   []*watched
	started   time.Time
	ticked    time.Time
	probedAll time.Time
	// stalled is the sum of the observer's own stalls.
	stalled time.Duration
	// wasLate means that the last tick ended one.
	wasLate bool
	// expected is set by the first Expect.
	expected bool
	// forgotten has when each worker that has been dropped was last heard. A follower cannot tell that one still owns rooms.
	forgotten map[uint64]time.Time
}

type watched struct {
	Observation
	suspicion
	// heard is the time of its last heartbeat. Its link's silence counts from due,
	// which is later if its heartbeats are rarer than HeartbeatEvery.
	heard, due time.Time
	// wanted means that it should be asked for a heartbeat.
	wanted bool
	links  int
	owner  bool
}

// NewObserver returns an observer that starts listening now.
func NewObserver(now time.Time) *Observer {
	return &Observer{started: now, ticked: now, forgotten: map[uint64]time.Time{}}
}

// Opened records a new link from a worker.
func (w *Observer) Opened(now time.Time, hello *clusterpb.Hello) {
	x := w.watch(now, hello.GetWorker().GetId())
	if x.Hello == nil {
		x.Hello, x.Started = hello, now.Add(-time.Duration(hello.GetUptimeMs())*time.Millisecond)
	}
	x.links++
	x.Closed = false
	// A link is no sign that the forwarding loops run, except that a newcomer needs time for its
	// first heartbeat. That follows the answer to its hello, and its round trip is not known yet.
	if x.Heartbeat == nil {
		x.heard, x.due = now, now.Add(MaxTimeout) //mutant:newcomer-distance
	}
}

// Heard records a heartbeat.
func (w *Observer) Heard(now time.Time, id uint64, heartbeat *clusterpb.Heartbeat) {
	x := w.watch(now, id)
	x.Heartbeat = heartbeat
	x.hear(now)
	x.alive()
}

func (x *watched) hear(now time.Time) {
	next := HeartbeatEvery
	if x.Heartbeat.GetObservers() > 0 {
		next = max(WatchedHeartbeatEvery, min(milliseconds(x.Heartbeat.GetNextMs()), ForgetAfter))
	}
	x.heard, x.due = now, now.Add(next-HeartbeatEvery)
}

// Doubt takes another node's word that a worker's heartbeat is late. If this node
// is sent them rarely, it asks for one, and then waits no longer than the other.
func (w *Observer) Doubt(now time.Time, id uint64) {
	// A heartbeat that has just come answers the question, and must not be followed by a verdict.
	if x := w.find(id); x != nil && now.Sub(x.heard) > doubtAfter && x.ask(now.Add(-doubtAfter)) {
		x.wanted = true
	}
}

// AskAll begins a term. A follower is sent heartbeats rarely, and a worker may have died with the last leader and with its own observers.
func (w *Observer) AskAll(now time.Time) {
	for _, x := range w.watched {
		if x.Heartbeat != nil && x.ask(now) { //mutant:new-leader-asks
			x.wanted = true
		}
	}
}

// ask has the worker's silence count from a round trip after some time, and reports whether that is sooner than before.
func (x *watched) ask(at time.Time) bool {
	due := at.Add(x.roundTrip())
	sooner := due.Before(x.due)
	if sooner {
		x.due = due
	}
	return sooner
}

// Unread records that a worker's link is left unread. Its heartbeats then wait
// behind its writes, through no fault of its own.
func (w *Observer) Unread(now time.Time, id uint64) { w.watch(now, id).hear(now) }

// Closed records the end of a link that was opened.
func (w *Observer) Closed(now time.Time, id uint64) {
	x := w.watch(now, id)
	x.links--
	x.Closed = x.links == 0
}

// Expect names the workers that own rooms. Their silence counts even if they
// died before this observer started. One that the first call names has been silent since it should have dialled, however long the rooms took to load.
func (w *Observer) Expect(now time.Time, owners iter.Seq[uint64]) {
	for _, x := range w.watched {
		x.owner = false
	}
	if due := w.started.Add(dialGrace + w.stalled); !w.expected && due.Before(now) {
		now = due
	}
	for id := range owners {
		unknown := w.find(id) == nil
		x := w.watch(now, id)
		x.owner = true
		if heard, found := w.forgotten[id]; found && unknown {
			x.heard, x.due, x.Returned = heard, heard, true
		}
	}
	w.expected = true
}

// Tick returns the observer's view, sorted by id.
func (w *Observer) Tick(now time.Time) []Observation {
	stall := w.stallUntil(now)
	view := make([]Observation, 0, len(w.watched))
	w.watched = slices.DeleteFunc(w.watched, func(x *watched) bool {
		// Heartbeats from during a stall may still be in the socket, unread.
		excused := max(min(stall, now.Sub(x.heard)), 0)
		x.heard, x.due = x.heard.Add(excused), x.due.Add(excused)
		x.Silence = x.silence(now)
		if x.links == 0 && !x.owner && x.Silence > ForgetAfter {
			w.forget(now, x)
			return true
		}
		view = append(view, x.Observation)
		return false
	})
	w.ticked, w.stalled, w.wasLate = now, w.stalled+stall, stall > 0
	return view
}

func (w *Observer) forget(now time.Time, x *watched) {
	maps.DeleteFunc(w.forgotten, func(_ uint64, heard time.Time) bool { return now.Sub(heard) > dateFor })
	if x.Heartbeat != nil {
		w.forgotten[x.ID] = x.heard
	}
}

// stallUntil returns how much of the time since the last tick is excused.
func (w *Observer) stallUntil(now time.Time) time.Duration {
	switch gap := now.Sub(w.ticked); {
	case gap < stallAfter:
		return 0
	case w.wasLate: // Its usual rest counts, or a node that is always late would never lose anybody.
		return gap - RestEvery
	default:
		return gap
	}
}

func (w *Observer) watch(now time.Time, id uint64) *watched {
	i, found := w.search(id)
	if !found {
		heard := spell.Later(now, w.started.Add(dialGrace))
		w.watched = slices.Insert(w.watched, i, &watched{Observation: Observation{ID: id}, heard: heard, due: heard})
	}
	return w.watched[i]
}

// find returns nil for a worker that this node does not know.
func (w *Observer) find(id uint64) *watched {
	if i, found := w.search(id); found {
		return w.watched[i]
	}
	return nil
}

func (w *Observer) search(id uint64) (int, bool) {
	return slices.BinarySearchFunc(w.watched, id, func(x *watched, id uint64) int { return cmp.Compare(x.ID, id) })
}
