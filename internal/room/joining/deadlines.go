package joining

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
)

// A kept transfer token, an invitation and a dropped guest's time to come back end by an entry, since the room's clock runs on in an outage.
var timed = []group{moved, invited, goneGuests}

// TransferTokenDeadlines returns the entry that ends all of those whose time will be up by then, or nil if there are none.
func (e *Entrance) TransferTokenDeadlines(then time.Duration) *logpb.Entry {
	isDue := func(r *record) bool { return r.lapsed(then.Microseconds()) != *r }
	if !slices.ContainsFunc(timed, func(g group) bool { return e.people.anyIn(g, isDue) }) {
		return nil
	}
	return &logpb.Entry{Detail: &logpb.Entry_LapsedThroughUs{LapsedThroughUs: then.Microseconds()}}
}

// ApplyDeadlines takes such an entry.
func (e *Entrance) ApplyDeadlines(throughUs int64) {
	e.people.changeAll(func(r *record) { *r = r.lapsed(throughUs) }, timed...)
}

// lapsed returns the record without what has run out by some time.
func (r record) lapsed(us int64) record {
	if r.transferToken.GetUntilUs() <= us {
		r.transferToken = nil
	}
	if leftUs := r.guestExit.GetTimeUs(); leftUs != 0 && leftUs+JoinMemory.Microseconds() <= us {
		r.guestExit = &logpb.Exit{Identity: r.identity}
	}
	switch invitedUs := r.invitation.GetInvitedUs(); {
	case invitedUs+MoveLifetime.Microseconds() <= us:
		r.invitation = nil
	case invitedUs+TransferTokenMemory.Microseconds() <= us && (r.invitation.GetSeat() || r.invitation.GetBytes() != 0):
		r.invitation = settled(r.invitation, logpb.Invitation_FATE_OPEN)
	}
	return r
}
