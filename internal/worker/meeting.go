package worker

import (
	"cmp"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// endedPatience is how long the next meeting waits for the last one's webhooks.
// Any that are left then go out ahead of its own, and a few may be repeated.
const endedPatience = time.Second

// openMeeting logs what a log that has just been loaded still lacks.
func (o *owner) openMeeting() {
	if o.state.Settings() == nil {
		o.propose(room.Open(o.fleetVersion))
	}
	if o.state.Interrupted() {
		o.propose(room.End(signalpb.End_REASON_STORE_RESET))
		o.propose(o.state.Start(o.worker.name))
	}
	if o.state.Ended() {
		o.sendAppend(o.journal.Committed()+1, nil) // The store does not keep that a room has ended.
		o.count(o.clock())
	}
}

// endIfEmpty ends a meeting that has had nobody in it for resumeWindow.
func (o *owner) endIfEmpty() {
	if o.state.Size() > 0 {
		o.occupied = o.awake
	} else if o.awake-o.occupied > resumeWindow+tickInterval && !o.state.Ended() {
		o.propose(room.End(signalpb.End_REASON_EMPTY))
	}
}

// closeMeeting sends everybody away once the meeting's end has committed.
func (o *owner) closeMeeting() {
	for _, p := range o.people {
		o.hangUpOn(p, "the room has ended", min(shortHistory, sweepFanOut/len(o.people)))
	}
	clear(o.people)
	clear(o.demands)
	o.handoff.unmoved = nil
	o.media.Close()
	o.due = o.clock()
}

// ensureMeeting reports whether a meeting is running for a session that wants one.
// If none can start under this epoch, the gateway is sent to look for the next.
func (o *owner) ensureMeeting(s *session) bool {
	switch {
	case !o.state.Ended():
	case o.state.CanStart():
		o.propose(o.state.Start(o.worker.name))
		o.occupied = o.awake
		o.count(o.clock())
	default:
		o.wanted, o.due = cmp.Or(o.wanted, o.clock()), o.clock()
		o.unbind(s)
		s.detach(nil)
		return false
	}
	return true
}

// retire has an ended meeting's log deleted once nothing depends on it. If its name
// is wanted before that, the log is claimed again and the next meeting goes on in it.
func (o *owner) retire() {
	if !o.state.Ended() || o.journal.Committed() < o.journal.Last() {
		return
	}
	owes := o.webhooks.owes()
	switch {
	case !owes && o.clock() >= o.state.NeededUntil():
		o.release(clusterpb.Release_REASON_ENDED)
	case o.wanted == 0, owes && o.clock()-o.wanted < endedPatience:
	case o.state.HasSuccessors():
		o.release(clusterpb.Release_REASON_RECLAIM)
	default:
		o.release(clusterpb.Release_REASON_ENDED)
	}
}
