package worker

import (
	"cmp"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// command decides a change from the admin API, and answers once that has committed.
func (o *owner) command(s *session, command *clusterpb.Command) {
	answer := func(outcome *signalpb.Event) {
		o.unbind(s)
		s.finish(&clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Outcome{Outcome: outcome}})
	}
	outcome := o.state.Answer(command)
	if outcome == nil {
		if !command.Retry && !o.expectsStore(s.storeHint) {
			answer(room.Rejection(o.outage(s.storeHint)))
			return
		}
		if room.Creates(command) {
			if !o.ensureMeeting(s) {
				return
			}
			o.occupied = o.awake
		}
		entry := o.state.Command(command)
		o.charge(&o.budget.admin, entry)
		o.propose(entry)
		outcome = cmp.Or(entry.Event, &signalpb.Event{Position: o.state.Position()})
	}
	o.after(func() { answer(outcome) })
}
