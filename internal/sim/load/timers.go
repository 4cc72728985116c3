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
	timers *timers
	f      func()
	at     time.Duration
	index  int // In the queue, or -1.
}

func (ts *timers) after(wait time.Duration, f func()) *timer {
	t := &timer{timers: ts, f: f, index: -1}
	t.Reset(wait)
	return t
}

// Reset implements client.Timer.
func (t *timer) Reset(wait time.Duration) (pending bool) {
	ts := t.timers
	at := ts.now() + min(wait, check.Never)
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if t.at, pending = at, t.index >= 0; pending {
		heap.Fix(&ts.queue, t.index)
	} else {
		heap.Push(&ts.queue, t)
	}
	return pending
}

// Stop implements client.Timer.
func (t *timer) Stop() (pending bool) {
	t.timers.mu.Lock()
	defer t.timers.mu.Unlock()
	if pending = t.index >= 0; pending {
		heap.Remove(&t.timers.queue, t.index)
	}
	return pending
}

// appendDue takes the timers that are due by a time, and appends their functions in order.
func (ts *timers) appendDue(work []func(), now time.Duration) []func() {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for len(ts.queue) > 0 && ts.queue[0].at <= now {
		work = append(work, heap.Pop(&ts.queue).(*timer).f)
	}
	return work
}

// timerQueue implements heap.Interface.
type timerQueue []*timer

func (q timerQueue) Len() int           { return len(q) }
func (q timerQueue) Less(i, j int) bool { return q[i].at < q[j].at }

func (q timerQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *timerQueue) Push(item any) {
	t := item.(*timer)
	t.index, *q = len(*q), append(*q, t)
}

func (q *timerQueue) Pop() any {
	last := len(*q) - 1
	t := (*q)[last]
	t.index, (*q)[last], *q = -1, nil, (*q)[:last]
	return t
}
