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

// SeatsHeld counts those, besides one, who were admitted, are returning or have been shown, and have yet to join.
func (e *Entrance) SeatsHeld(besides string) (seats int) {
	for _, g := range e.guests {
		if seated(g) && g.Guest.Identity != besides {
			seats++
		}
	}
	shown, _ := e.seatsOfPasses(besides)
	return seats + shown + e.returning.seats(besides)
}

// seatsOfPasses counts the seats, besides one identity's, of those who are being shown and of those who are on their way to another room.
func (e *Entrance) seatsOfPasses(besides string) (shown, leaving int) {
	for _, kept := range e.passes {
		switch {
		case !e.keepsSeat(kept) || kept.Pass.Participant.GetIdentity() == besides:
		case kept.Pass.To == "":
			shown++
		default:
			leaving++
		}
	}
	return shown, leaving
}

// mayComeBack reports whether the holder of a pass may yet join this meeting with it: she is being shown or hidden, or may have to turn back.
func (e *Entrance) mayComeBack(kept *logpb.KeptPass) bool {
	return !kept.Arrived && e.meetings.GoesOn(epochs.Epoch(kept.Pass.FromLife))
}

func (e *Entrance) keepsSeat(kept *logpb.KeptPass) bool {
	return e.mayComeBack(kept) && visible(kept.Pass)
}

// CheckCap refuses an identity that holds no seat, unless there is one for it or its grants need none.
func (e *Entrance) CheckCap(identity string, grants *signalpb.Grants) *signalpb.Error {
	return e.checkCapWith(identity, grants, 0)
}

// checkCapForNewcomer is CheckCap for somebody who comes by herself. Only the app or a moderator
// can give away the seat of somebody who is on her way to another room.
func (e *Entrance) checkCapForNewcomer(identity string, grants *signalpb.Grants) *signalpb.Error {
	_, leaving := e.seatsOfPasses(identity)
	return e.checkCapWith(identity, grants, leaving)
}

// checkCapWith is CheckCap with some number of seats held for those who are leaving.
func (e *Entrance) checkCapWith(identity string, grants *signalpb.Grants, leaving int) *signalpb.Error {
	most, held := int(e.policy.GetMaxParticipants()), e.SeatsHeld(identity)+leaving
	if most == 0 || exempt(grants) || e.present.Visible()+held < most {
		most = MaxParticipants
		if e.present.Size()+held < most || e.present.Identified(identity) != nil {
			return nil
		}
	}
	return RoomFull(most)
}

// NeedsMoversSeat reports whether the only seats for a join are those of people who are on their way to another room.
func (e *Entrance) NeedsMoversSeat(admission *clusterpb.Admission) bool {
	identity, grants := admission.GetParticipant().GetIdentity(), admission.GetGrants()
	return e.checkCapForNewcomer(identity, grants) != nil && e.CheckCap(identity, grants) == nil && !e.holdsSeat(admission)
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
	identity := admission.GetParticipant().GetIdentity()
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

// AwaitsHidden reports whether an identity would hold a seat if it were shown, though it is not in the room.
func (e *Entrance) AwaitsHidden(identity string) bool {
	if guest := e.Guest(identity); guest.GetGuest().GetState() == signalpb.Guest_STATE_ADMITTED {
		return guest.Grants.GetHidden()
	}
	i := e.passIndex(identity)
	return i >= 0 && e.mayComeBack(e.passes[i]) && !visible(e.passes[i].Pass)
}
