package worker

import (
	"context"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
)

// briefRoom is the largest room whose requests and commits are quick enough for postBrief.
const briefRoom = 64

// ownerPatience is long, since a stuck owner stops one room's changes, and an exit costs every room a handoff.
const ownerPatience = 20 * time.Second

func (o *owner) run(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var steps atomic.Int64 // There is one at least every tickInterval.
	defer actor.Watch("the owner of room "+strconv.Quote(o.name), &steps, ownerPatience)()
	for steps.Add(1); o.step(); steps.Add(1) {
		timer.Reset(o.untilDue())
		select {
		case <-o.inbox.Filled:
		case <-timer.C:
		case <-ctx.Done():
			return
		}
	}
}

func (o *owner) untilDue() time.Duration {
	o.turn.Lock()
	defer o.turn.Unlock()
	return o.due - o.clock()
}

// step does all that is waiting or due, and reports whether the owner lives on.
func (o *owner) step() bool {
	o.turn.Lock()
	defer o.turn.Unlock()
	for _, task := range o.inbox.Take() {
		o.guard(task)
	}
	o.guard(o.serveHeld)
	if o.clock() >= o.due {
		o.guard(o.tick)
	}
	o.guard(o.snapshot)
	o.guard(o.flush)
	if o.phase != stopped {
		return true
	}
	// Sessions may have been routed here until the worker forgot the owner.
	for _, task := range o.inbox.Take() {
		o.guard(task)
	}
	return false
}

// postBrief is post for a task that takes microseconds in a small room. If the owner is
// idle the caller runs it, since waking a thread would cost more than the task.
func (o *owner) postBrief(task func()) {
	if !o.turn.TryLock() {
		o.post(task)
		return
	}
	defer o.turn.Unlock()
	if o.phase != running || len(o.people) > briefRoom || !o.inbox.Empty() {
		o.post(task)
		return
	}
	due := o.due
	o.guard(task)
	if o.due < due || o.history.overgrown(o.journal) {
		actor.Signal(o.inbox.Filled)
	}
	o.guard(o.flush)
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
