package tick

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// wokenPerCore bounds the readers that wait for the scheduler, and so the wait of
	// whatever else has to run.
	wokenPerCore = 64
	// acceptsPerCore bounds the handshakes that one round starts.
	acceptsPerCore = 4
	// acceptAtLeastEvery keeps a process that is always behind from shutting everybody out.
	acceptAtLeastEvery = 100 * time.Millisecond
)

// queue holds the accepted connections that have input, and wakes their readers
// as fast as those get to run. New connections are taken only with time left over.
// Its methods are the poller's, except where they say otherwise.
type queue struct {
	waiting   []*conn
	wasBehind bool
	// woken counts the readers that have been woken and have yet to run.
	woken    atomic.Int32
	maxWoken int32
	// short is signalled when woken has fallen to half of its limit.
	short chan struct{}

	// accepts holds a token for each connection that may be accepted now.
	accepts chan struct{}
	granted time.Time
}

func newQueue() *queue {
	cores := runtime.GOMAXPROCS(0)
	return &queue{maxWoken: int32(wokenPerCore * cores), short: make(chan struct{}, 1), accepts: make(chan struct{}, acceptsPerCore*cores)}
}

func (q *queue) add(c *conn) {
	if !c.queued {
		c.queued = true
		q.waiting = append(q.waiting, c)
	}
}

// serve wakes as many readers as it may, and reports whether any are left.
func (q *queue) serve(now time.Time) (behind bool) {
	keptUp := q.woken.Load() == 0
	served := 0
	for ; served < len(q.waiting) && q.woken.Load() < q.maxWoken; served++ {
		c := q.waiting[served]
		c.queued = false
		c.wakeReader(true)
	}
	clear(q.waiting[:served])
	q.waiting = q.waiting[served:]

	switch {
	case keptUp && len(q.waiting) == 0 && !q.wasBehind:
		q.grant(cap(q.accepts), now)
	case now.Sub(q.granted) >= acceptAtLeastEvery:
		q.grant(1, now)
	}
	q.wasBehind = len(q.waiting) > 0
	return q.wasBehind
}

// open reports that connections may be accepted at full pace.
func (q *queue) open() bool { return len(q.accepts) == cap(q.accepts) }

// grant tops the tokens up to a number.
func (q *queue) grant(count int, now time.Time) {
	for q.granted = now; len(q.accepts) < count; {
		signal(q.accepts)
	}
}

// ran is for a woken reader to call.
func (q *queue) ran() {
	if q.woken.Add(-1) == q.maxWoken/2 {
		signal(q.short)
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
