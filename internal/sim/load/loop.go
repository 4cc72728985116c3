package load

import (
	"context"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/load/poll"
)

const (
	// Each tick costs a sleep, and the CPU's caches cool during it. So where everybody is
	// at least 80 ms away, and a millisecond more does not matter, the loops tick half as often.
	nearTick, farTick = time.Millisecond, 2 * time.Millisecond
	// lagEvery spaces the samples of a loop's lag. They are taken by the clock,
	// so a long stall counts for as many as it covers.
	lagEvery = 10 * time.Millisecond
	// ownWork is how long a loop spends on timers and signalling at each tick. It does that work itself,
	// since waking another thread costs more than most of it. What is left of a burst goes to the helpers.
	ownWork = time.Millisecond
	// helpersBacklog is more than all of a generator's people can ask for at once.
	helpersBacklog = 1 << 16
)

// loop is a goroutine that receives, captures and keeps the time for some of the participants.
type loop struct {
	g      *generator
	poller *poll.Poller
	timers timers
	// alarms are those of the emulated network. Unlike timers, they always run on the loop.
	alarms timers

	mu    sync.Mutex
	tasks []func()

	// The rest belongs to the goroutine.
	work     []func() // What is due at this tick, and may run on any goroutine.
	ringing  []func()
	rung     time.Duration // When the alarms that are ringing were due.
	captures []*capture
	polled   time.Duration // When the current poll began.
	waited   time.Duration // The longest that a datagram did, since the last sample.
	frame    []byte
	burst    [][]byte
	scratch  check.Scratch
}

// do has the loop run a task.
func (l *loop) do(task func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tasks = append(l.tasks, task)
}

func (l *loop) run(ctx context.Context) {
	defer l.poller.Close()
	for sample := l.g.now(); ctx.Err() == nil; {
		l.mu.Lock()
		tasks := l.tasks
		l.tasks = nil
		l.mu.Unlock()
		for _, task := range tasks {
			task()
		}

		began := l.g.now()
		for ; sample <= began; sample += lagEvery {
			l.g.record.Lagged(min(sample, began-l.waited), began)
			l.waited = 0
		}
		if l.g.playing.Err() != nil {
			l.captures = nil // The record is closed, and the logs need the network.
		}
		for _, c := range l.captures {
			for c.owes(began) {
				c.shoot()
			}
		}
		l.polled = l.g.now()
		more := l.poller.Poll()
		l.ring()
		l.dispatch()
		if !more {
			l.rest(began + l.g.tick)
		}
	}
}

// ring lets out the datagrams that have crossed the emulated network.
func (l *loop) ring() {
	l.rung = l.g.now()
	alarms := l.alarms.appendDue(l.ringing, l.rung)
	for _, alarm := range alarms {
		alarm()
	}
	clear(alarms)
	l.ringing = alarms[:0]
}

// dispatch runs the timers that are due, and reads the connections that have news.
func (l *loop) dispatch() {
	began := l.g.now()
	l.work = l.timers.appendDue(l.work, began)
	for _, work := range l.work {
		if l.g.now()-began < ownWork {
			work()
		} else {
			l.g.burst <- work
		}
	}
	clear(l.work)
	l.work = l.work[:0]
}

// rest waits until a time, and meanwhile helps with a burst.
func (l *loop) rest(until time.Duration) {
	for l.g.now() < until {
		select {
		case work := <-l.g.burst:
			work()
		default:
			actor.Rest(until - l.g.now())
		}
	}
}

// help does the work that the loops have no time for. There are never so many helpers that a loop waits for a thread.
func (g *generator) help() {
	for work := range g.burst {
		work()
	}
}
