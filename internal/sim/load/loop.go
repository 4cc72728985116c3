package load

import (
	"context"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/load/poll"
)

const (
	tick = time.Millisecond
	// lagEvery spaces the samples of a loop's lag. They are taken by the clock,
	// so a long stall counts for as many as it covers.
	lagEvery = 10 * time.Millisecond
)

// loop is a goroutine that receives and captures for some of the participants.
type loop struct {
	g      *generator
	poller *poll.Poller

	mu    sync.Mutex
	tasks []func()

	// The rest belongs to the goroutine.
	captures []*capture
	emulated []*socket
	polled   time.Duration // When the current poll began.
	waited   time.Duration // The longest that a datagram did, since the last sample.
	frame    []byte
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
		for _, c := range l.captures {
			for c.owes(began) {
				c.shoot()
			}
		}
		for _, s := range l.emulated {
			s.advance(began)
		}
		l.polled = l.g.now()
		if more := l.poller.Poll(); !more {
			time.Sleep(began + tick - l.g.now())
		}
	}
}
