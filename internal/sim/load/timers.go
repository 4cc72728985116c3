package load

import (
	"container/heap"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
)

// timers are a loop's. The runtime's own would wake a thread for each one that fires.
type timers struct {
	now   func() time.Duration
	mu    sync.Mutex
	queue timerQueue
}

// timer is like a time.Timer from time.AfterFunc, and fires at its loop's next tick.
type timer struct {
	timers  *timers
	f       func()
	at      time.Duration
	pending bool
}

func (ts *timers) after(wait time.Duration, f func()) *timer {
	t := &timer{timers: ts, f: f}
	t.Reset(wait)
	return t
}

// Reset implements client.Timer.
func (t *timer) Reset(wait time.Duration) (pending bool) {
	return t.set(t.timers.now() + min(wait, check.Never))
}

// set has the timer fire at a time, and reports whether it was pending.
func (t *timer) set(at time.Duration) (pending bool) {
	ts := t.timers
	ts.mu.Lock()
	defer ts.mu.Unlock()
	pending, t.at, t.pending = t.pending, at, true
	if at < check.Never {
		ts.queue = append(ts.queue, deadline{at, t})
		heap.Fix(&ts.queue, len(ts.queue)-1) // Push would allocate.
	}
	return pending
}

// Stop implements client.Timer.
func (t *timer) Stop() (pending bool) {
	t.timers.mu.Lock()
	defer t.timers.mu.Unlock()
	pending, t.pending = t.pending, false
	return pending
}

// appendDue takes the timers that are due by a time, and appends their functions in order.
func (ts *timers) appendDue(work []func(), now time.Duration) []func() {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for len(ts.queue) > 0 && ts.queue[0].at <= now {
		if t := ts.queue[0].timer; t.pending && t.at == ts.queue[0].at {
			t.pending, work = false, append(work, t.f)
		}
		heap.Pop(&ts.queue)
	}
	return work
}

// deadline stays queued when its timer is reset or stopped, and is then skipped.
// So ordering the queue touches no timer, each of which would be a cache miss.
type deadline struct {
	at    time.Duration
	timer *timer
}

// timerQueue implements heap.Interface.
type timerQueue []deadline

func (q timerQueue) Len() int           { return len(q) }
func (q timerQueue) Less(i, j int) bool { return q[i].at < q[j].at }
func (q timerQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *timerQueue) Push(item any)     { *q = append(*q, item.(deadline)) }

func (q *timerQueue) Pop() any {
	last := len(*q) - 1
	(*q)[last], *q = deadline{}, (*q)[:last]
	return nil
}
