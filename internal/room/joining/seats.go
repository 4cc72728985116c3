package joining

import (
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Everybody who is not hidden takes a seat. A moderator gets one even in a full room.

// seated reports whether a seat is kept for a guest, who may be nil.
func seated(g *logpb.Guest) bool {
	return g.GetGuest().GetState() == signalpb.Guest_STATE_ADMITTED && !g.Grants.GetHidden()
}

// visible reports whether the holder of a pass will be in the roster.
func visible(pass *logpb.Pass) bool {
	if change := pass.Decided.GetOverride().GetChange(); change != nil && change.Hidden != nil {
		return !*change.Hidden
	}
	return !pass.Grants.GetHidden()
}

// SeatsHeld counts those, besides one, who were admitted, are returning or have been moved, and have yet to join.
func (e *Entrance) SeatsHeld(besides string) (seats int) {
	for _, g := range e.guests {
		if seated(g) && g.Guest.Identity != besides {
			seats++
		}
	}
	for _, kept := range e.passes {
		if e.keepsSeat(kept) && kept.Pass.Participant.GetIdentity() != besides {
			seats++
		}
	}
	return seats + e.returning.seats(besides)
}

// keepsSeat reports whether the holder of a pass may yet need a seat in this meeting: she is being shown, or may have to turn back.
func (e *Entrance) keepsSeat(kept *logpb.KeptPass) bool {
	return !kept.Arrived && visible(kept.Pass) && e.meetings.GoesOn(epochs.Epoch(kept.Pass.FromLife))
}

// CheckCap refuses an identity that holds no seat, unless there is one for it or its grants need none.
func (e *Entrance) CheckCap(identity string, grants *signalpb.Grants) *signalpb.Error {
	most, held := int(e.policy.GetMaxParticipants()), e.SeatsHeld(identity)
	if most == 0 || exempt(grants) || e.present.Visible()+held < most {
		if most = MaxParticipants; e.present.Size()+held < most || e.present.Identified(identity) != nil {
			return nil
		}
	}
	return RoomFull(most)
}

// RoomFull turns away somebody for whom a room has no seat.
func RoomFull(seats int) *signalpb.Error {
	if seats == 1 {
		return refuse(signalpb.Error_CODE_LIMIT, "the room is at its limit of 1 participant")
	}
	return refuse(signalpb.Error_CODE_LIMIT, "the room is at its limit of %d participants", seats)
}

// holdsSeat reports whether a join only takes the seat that its identity has already.
func (e *Entrance) holdsSeat(admission *clusterpb.Admission) bool {
	identity := admission.Participant.Identity
	replaced := e.present.Identified(identity)
	inRoster := replaced != nil && !replaced.Participant.GetGrants().GetHidden()
	return inRoster || seated(e.Guest(identity)) || e.returning[identity] == signalpb.Guest_STATE_ADMITTED || e.comesBack(admission)
}

// comesBack reports that a join is that of somebody who has just been moved out of her seat in this meeting, or into one.
func (e *Entrance) comesBack(admission *clusterpb.Admission) bool {
	if !LeadsBack(admission.Pass) {
		return false
	}
	i := e.passIndex(admission.Participant.Identity)
	return i >= 0 && e.keepsSeat(e.passes[i])
}
