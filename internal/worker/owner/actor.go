package owner

import (
	"context"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// A task may send each of a room's uncommitted entries to each of its people. postBrief takes up
// to briefWork of those, which is a few tenths of a millisecond.
const briefWork = 8192

// Run takes the owner's steps after the first.
func (o *Owner) Run(ctx context.Context) {
	timer := time.NewTimer(o.UntilDue())
	defer timer.Stop()
	for {
		select {
		case <-o.inbox.Filled:
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		if !o.Step() {
			return
		}
		timer.Reset(o.UntilDue())
	}
}

// UntilDue returns the time until the next Step that no message brings about.
func (o *Owner) UntilDue() time.Duration {
	o.turn.Lock()
	defer o.turn.Unlock()
	return o.due - o.clock()
}

// timeTurn shows the watchdog that a turn has begun. Since each of its stages ends by the clock,
// an owner that is only busy keeps beginning new ones.
func (o *Owner) timeTurn() {
	o.turnBegan.Store(int64(max(o.host.Now(), 1)))
	o.beginStage()
}

func (o *Owner) endTurn() {
	o.turnBegan.Store(0)
	o.turn.Unlock()
}

// Load does the part of the first Step that starts the room's media, and leaves its sessions waiting.
func (o *Owner) Load() {
	o.turn.Lock()
	defer o.endTurn()
	o.timeTurn()
	o.serveInbox()
}

// Step does some of each kind of work that is waiting or due, and reports whether the owner lives on.
func (o *Owner) Step() bool {
	o.turn.Lock()
	defer o.endTurn()
	o.timeTurn()
	o.serveInbox()
	if o.phase == Running {
		o.guard(o.meeting.raise)
	}
	o.beginStage()
	o.guard(o.reception.serve)
	o.beginStage()
	o.serveIntake()
	if o.clock() >= o.due {
		o.guard(o.tick)
	}
	o.guard(func() {
		if o.phase == Running && o.retention.wantsSnapshot() {
			o.webhooks.vouch()
			o.snapshot()
		}
	})
	o.guard(o.journal.flush) //mutant:flush
	if o.phase != Stopped {
		o.turns.Add(1)
		if !o.idle() {
			actor.Signal(o.inbox.Filled)
		}
		return true
	}
	// Sessions may have been routed here until the worker forgot the owner.
	for task, found := o.inbox.Next(); found; task, found = o.inbox.Next() {
		o.guard(task)
	}
	o.guard(o.reception.detachAll)
	return false
}

func (o *Owner) idle() bool {
	return !o.journal.unapplied() && o.inbox.Empty() && o.intake.queue.Empty()
}

// serveInbox finishes a long commit before the tasks that came after it.
func (o *Owner) serveInbox() {
	for !o.stageOver() {
		if o.journal.unapplied() {
			o.guard(func() { o.committed(o.journal.acked) })
		} else if task, found := o.inbox.Next(); found {
			o.guard(task)
		} else {
			o.inboxEmptied = o.turns.Load()
			return
		}
	}
}

func (o *Owner) serveIntake() {
	for a, found := o.intake.next(); found; a, found = o.intake.next() {
		o.guard(func() {
			if a.message == nil {
				o.audience.close(a.session)
			} else {
				o.fromClient(a.session, a.message, o.turns.Load()-min(a.turn, o.inboxEmptied))
			}
		})
		if o.stageOver() {
			return
		}
	}
}

// postBrief is post for a task that usually takes microseconds.
func (o *Owner) postBrief(task func()) {
	if !o.runIfIdle(nil, task) {
		o.Post(task)
	}
}

// hear takes a message on one of the owner's sessions.
func (o *Owner) hear(s *Session, m *clusterpb.ToWorker) {
	if !o.runIfIdle(s, func() { o.fromClient(s, m, 0) }) {
		o.intake.add(s, m)
	}
}

// runIfIdle has the caller run a task, since waking a thread would cost more than most. The
// caller serves other rooms too, so it runs none for a session whose participant is over her share.
func (o *Owner) runIfIdle(from *Session, task func()) (ran bool) {
	if !o.turn.TryLock() {
		return false
	}
	defer o.endTurn()
	if o.phase != Running || !o.idle() {
		return false
	}
	brief := len(o.people)*int(o.journal.Last()-o.journal.Committed()+1) <= briefWork
	overShare := from != nil && !from.unbound() && o.intake.overShare(from.person)
	if !brief || overShare {
		return false
	}
	o.timeTurn()
	due := o.due
	o.guard(task)
	if o.due < due || o.retention.overgrown() || o.journal.unapplied() {
		actor.Signal(o.inbox.Filled)
	}
	o.guard(o.journal.flush)
	return true
}

// guard keeps a bug in one room from ending the others on this worker.
func (o *Owner) guard(task func()) {
	defer func() {
		if cause := recover(); cause != nil {
			o.fail(actor.Panicked(cause))
		}
	}()
	task()
}
