package plane

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/media/forward"
)

// never is when a closed partition is due.
const never = time.Duration(math.MaxInt64)

// timers is the plane's timed work. Whichever loop first finds it due does it.
type timers struct {
	// last is when it was last done. A partition ticks in its first turn after that.
	last instant
	// started are the partitions that have yet to be listed, and count is how many are open.
	started actor.Mailbox[*partition]
	count   atomic.Int32

	// mu also guards all of the plane's meter, triage and impairment but their atomics.
	mu sync.Mutex
	// partitions are in the order in which they started.
	partitions []*partition
}

func (t *timers) add(part *partition) {
	t.count.Add(1)
	t.started.PostQuietly(part)
}

func (t *timers) run(l *Loop) {
	if l.now < t.last.get()+forward.TickInterval || !t.mu.TryLock() {
		return
	}
	defer t.mu.Unlock()
	t.last.set(l.now)
	t.update()
	for _, part := range t.partitions {
		if l.now >= part.tickDue.get() && part.inbox.nudge() {
			l.ready = append(l.ready, part)
		}
	}
	p := l.plane
	p.standby.tick(l)
	p.impairment.survey(t.partitions, l.now)
	if w, ended := p.meter.endWindow(p, l.now); ended {
		p.staff(w.cores)
		p.triage.observe(t.partitions, w)
	}
}

func (t *timers) update() {
	t.partitions = append(t.partitions, t.started.Take()...)
	if len(t.partitions) != int(t.count.Load()) {
		t.partitions = slices.DeleteFunc(t.partitions, func(part *partition) bool { return part.tickDue.get() == never })
	}
}

// idle leaves a plane without rooms as it was when it was new.
func (t *timers) idle(p *Plane) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.update()
	p.stalls.passed.set(0)
	if t.count.Load() > 0 {
		p.stalls.arm(p.now()) // A room has come meanwhile.
	}
	for _, in := range p.inlets {
		in.emptied.set(0)
	}
	p.delay.since = 0
	p.meter.busy.Store(0)
	p.triage.shedding.Store(false)
	p.triage.dropping.Store(false)
}
