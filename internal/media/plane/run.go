package plane

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
)

const (
	// A loop polls the port, because being woken for each packet costs more
	// than forwarding it. It rests for as long as lets a packet that just missed
	// one pass leave at the end of the next within holdLimit.
	holdLimit = 3250 * time.Microsecond
	// The next pass is expected to last as long as the last few did, on average.
	passInertia = 16
	// It polls less often once nothing has come for a while.
	idlePollInterval, idleAfter = 8 * time.Millisecond, 200 * time.Millisecond
	// It polls more often while a room that has been taken over comes back, since each
	// client's check, and then each keyframe, waits for a pass.
	eagerPollInterval, eagerSpan = 500 * time.Microsecond, 250 * time.Millisecond
	// settleSpan is how long a takeover's backlog may last, after its rooms are back.
	settleSpan = 500 * time.Millisecond

	// A loop's wake-ups cost the same however little it does, so only as many poll as are each
	// busy for pollingShare of their time. The others are parked, and one is woken to
	// help whenever a partition has waited for helpAfter.
	pollingShare = 0.7
	helpAfter    = 2 * time.Millisecond

	// A plane whose people send no media dozes: it looks at the port every dozeInterval, or when
	// it is sent a command that cannot wait. It stays awake for a while after media or such a command.
	dozeInterval                       = 100 * time.Millisecond
	awakeAfterMedia, awakeAfterCommand = 2 * time.Second, 500 * time.Millisecond
	// pacePrecision spares most packets a write to memory that all cores read.
	pacePrecision = 10 * time.Millisecond

	// A stuck loop has lost the worker its rooms within half a second. After this long the process exits.
	loopTimeout = 5 * time.Second
)

// pace is how many loops poll, and how often. Any goroutine may use it.
type pace struct {
	// helpers is how many poll besides the first.
	helpers                       atomic.Int32
	heard, awakeUntil, eagerUntil instant
}

func (p *pace) hear(now time.Duration) {
	if now > p.heard.get()+pacePrecision {
		p.heard.set(now)
	}
}

func (p *pace) stayAwake(until time.Duration) {
	if until > p.awakeUntil.get()+pacePrecision {
		p.awakeUntil.set(until)
	}
}

// expectMore keeps the loops at their usual pace, in the middle of an exchange.
func (p *pace) expectMore(now time.Duration) {
	p.hear(now)
	p.stayAwake(now + awakeAfterCommand)
}

// settling reports that rooms have just been taken over, whose keyframes make a backlog that passes.
func (p *pace) settling(now time.Duration) bool {
	until := p.eagerUntil.get()
	return until != 0 && now < until+settleSpan
}

// timeout is how long a partition may wait while a loop is parked.
func (p *pace) timeout(now time.Duration) time.Duration {
	if p.settling(now) {
		return eagerPollInterval
	}
	return helpAfter
}

// wake ends the first loop's doze or idleness. Any goroutine may call it.
func (p *Plane) wake() {
	p.pace.stayAwake(p.now() + awakeAfterCommand)
	actor.Signal(p.loops[0].woken)
}

// recruit wakes one parked loop, if there is any.
func (p *Plane) recruit() {
	for _, l := range p.loops {
		if l.unpark() { //mutant:recruit
			return
		}
	}
}

func (l *Loop) unpark() bool {
	if !l.parked.Load() || !l.parked.CompareAndSwap(true, false) {
		return false
	}
	actor.Signal(l.woken)
	return true
}

// staff has enough loops poll for some cores' worth of work.
func (p *Plane) staff(cores float64) {
	helpers := min(int(cores/pollingShare), len(p.loops)-1)
	p.pace.helpers.Store(int32(helpers))
	for _, l := range p.loops[:1+helpers] {
		l.unpark()
	}
}

// nextRest follows a pass that has left nothing to do.
func (l *Loop) nextRest() (rest time.Duration, idle bool) {
	p, worked := l.plane, l.now-l.woke
	l.woke = 0
	switch vacant := p.timers.count.Load() == 0 && p.directory.empty() && p.detours.Size() == 0; {
	case l.number > 0 && (vacant || l.number > int(p.pace.helpers.Load())):
		l.parked.Store(true)
		return 0, true
	case vacant:
		p.timers.idle(p)
		return 0, true
	case l.now < p.pace.eagerUntil.get():
		return eagerPollInterval, false
	case l.now-p.pace.heard.get() > idleAfter:
		return idlePollInterval, false
	}
	l.usualWork += (min(worked, holdLimit) - l.usualWork) / passInertia
	return max(holdLimit-worked-l.usualWork, readSpacing-worked, 0), false
}

func (l *Loop) run(ctx context.Context) {
	defer actor.Watch("a forwarding loop", &l.passed.Int64, loopTimeout)()
	alarm := time.NewTimer(0)
	defer alarm.Stop()
	for p := l.plane; ctx.Err() == nil; {
		switch rest, idle := l.Pass(); {
		case idle && l.number > 0:
			alarm.Stop()
		case idle && l.now < p.pace.awakeUntil.get():
			alarm.Reset(holdLimit) // A standby is timing a round trip.
		case idle:
			alarm.Reset(actor.UntilNext(dozeInterval)) // A worker without rooms may still be a standby.
		case l.now < p.pace.awakeUntil.get() || rest == 0 || l.number > 0:
			l.rest(rest)
			continue
		default:
			// A doze is no stall.
			p.stalls.passed.set(l.now + dozeInterval)
			alarm.Reset(dozeInterval)
		}
		select {
		case <-l.woken:
		case <-alarm.C:
		case <-ctx.Done():
		}
		l.rest(0) // Every wait ends in a rest, where tests put the loops in a fixed order.
	}
}
