package joining

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
)

// A kept pass, an invitation and a dropped guest's time to come back end by an entry, since the room's clock runs on in an outage.

// PassDeadlines returns the entry that ends all of those whose time will be up by then, or nil if there are none.
func (e *Entrance) PassDeadlines(then time.Duration) *logpb.Entry {
	us := then.Microseconds()
	passDue := e.KeepsPasses() && e.passes[0].UntilUs <= us || len(e.invitations.due(us)) > 0
	if !passDue && !slices.ContainsFunc(e.guestExits, func(exit *logpb.Exit) bool { return due(exit, us) }) {
		return nil
	}
	return &logpb.Entry{Detail: &logpb.Entry_LapsedThroughUs{LapsedThroughUs: us}}
}

func due(exit *logpb.Exit, us int64) bool {
	return exit.TimeUs != 0 && exit.TimeUs+JoinMemory.Microseconds() <= us
}

// ApplyDeadlines takes such an entry.
func (e *Entrance) ApplyDeadlines(throughUs int64) {
	e.invitations.lapse(throughUs)
	for len(e.passes) > 0 && e.passes[0].UntilUs <= throughUs {
		e.passes = e.passes[1:]
	}
	for i, exit := range e.guestExits {
		if due(exit, throughUs) {
			e.guestExits[i] = &logpb.Exit{Identity: exit.Identity}
		}
	}
}
