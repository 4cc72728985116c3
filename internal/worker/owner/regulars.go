package owner

import (
	"sync"
	"time"
)

// regulars knows whose join adds nobody to the worker's load: those who are in the room, and those who have just left it, as in a reload.
type regulars struct {
	// byIdentity has the id of each one's last session. The worker reads it before a join waits for its turn.
	byIdentity sync.Map
	// leavers is oldest first.
	leavers []leaver
}

type leaver struct {
	identity string
	id       uint32
	// at is on the awake clock.
	at time.Duration
}

func (r *regulars) joined(identity string, id uint32) { r.byIdentity.Store(identity, id) }

func (r *regulars) left(who leaver) { r.leavers = append(r.leavers, who) }

func (r *regulars) tick(awake time.Duration) {
	for ; len(r.leavers) > 0 && awake-r.leavers[0].at > ResumeWindow; r.leavers = r.leavers[1:] {
		r.byIdentity.CompareAndDelete(r.leavers[0].identity, r.leavers[0].id)
	}
}

func (r *regulars) has(identity string) bool {
	_, found := r.byIdentity.Load(identity)
	return found
}

// Expects reports whether a join's identity is in the room, or has just left it. Any goroutine may call it.
func (o *Owner) Expects(join *Session) bool { return o.regulars.has(identityOf(join)) }
