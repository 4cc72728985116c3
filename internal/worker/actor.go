package worker

import (
	"context"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
)

// A task may send each of a room's uncommitted entries to each of its people. postBrief takes up
// to briefWork of those, which is a few tenths of a millisecond.
const briefWork = 8192

// run takes the owner's steps after the first.
func (o *owner) run(ctx context.Context) {
	timer := time.NewTimer(o.untilDue())
	defer timer.Stop()
	for {
		select {
		case <-o.inbox.Filled:
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		if !o.step() {
			return
		}
		timer.Reset(o.untilDue())
	}
}

func (o *owner) untilDue() time.Duration {
	o.turn.Lock()
	defer o.turn.Unlock()
	return o.due - o.clock()
}

// timeTurn shows the watchdog that a turn has begun.
func (o *owner) timeTurn() { o.turnBegan.Store(int64(max(o.worker.now(), 1))) }

func (o *owner) endTurn() {
	o.turnBegan.Store(0)
	o.turn.Unlock()
}

// step does all that is waiting or due, and reports whether the owner lives on.
func (o *owner) step() bool {
	o.turn.Lock()
	defer o.endTurn()
	o.timeTurn()
	for _, task := range o.inbox.Take() {
		o.guard(task)
	}
	o.guard(o.reception.serve)
	if o.clock() >= o.due {
		o.guard(o.tick)
	}
	o.guard(o.snapshot)
	o.guard(o.journal.flush)
	if o.phase != stopped {
		return true
	}
	// Sessions may have been routed here until the worker forgot the owner.
	for _, task := range o.inbox.Take() {
		o.guard(task)
	}
	o.guard(o.reception.detachAll)
	return false
}

// postBrief is post for a task that usually takes microseconds. If the owner is
// idle the caller runs it, since waking a thread would cost more than the task.
func (o *owner) postBrief(task func()) {
	if !o.turn.TryLock() {
		o.post(task)
		return
	}
	defer o.endTurn()
	if o.phase != running || len(o.people)*int(o.journal.Last()-o.journal.Committed()+1) > briefWork || !o.inbox.Empty() {
		o.post(task)
		return
	}
	o.timeTurn()
	due := o.due
	o.guard(task)
	if o.due < due || o.history.overgrown() {
		actor.Signal(o.inbox.Filled)
	}
	o.guard(o.journal.flush)
}

// guard keeps a bug in one room from ending the others on this worker.
func (o *owner) guard(task func()) {
	defer func() {
		if cause := recover(); cause != nil {
			o.fail(actor.Panicked(cause))
		}
	}()
	task()
}
