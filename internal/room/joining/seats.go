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

// SeatsHeld counts those, besides one, who were admitted, invited or shown, or are returning, and have yet to join.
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
	if e.invitations.of(besides).GetSeat() {
		seats--
	}
	return seats + e.invitations.seats + e.returning.seats(besides)
}

// staysHere reports whether the holder of a pass is being shown or hidden in this meeting.
func (e *Entrance) staysHere(kept *logpb.KeptPass) bool {
	return kept.Pass.To == "" && e.meetings.GoesOn(epochs.Epoch(kept.Pass.FromLife))
}

func (e *Entrance) keepsSeat(kept *logpb.KeptPass) bool {
	return e.staysHere(kept) && visible(kept.Pass)
}

// occupancy counts the seats that are taken or held, and with those the hidden participants too.
type occupancy struct{ visible, all int }

func (e *Entrance) seatsTaken(besides string) occupancy {
	held := e.SeatsHeld(besides)
	return occupancy{visible: e.present.People() + held, all: e.present.Size() + held}
}

// CheckCap refuses an identity that holds no seat, unless there is one for it or its grants need none.
func (e *Entrance) CheckCap(identity string, grants *signalpb.Grants) *signalpb.Error {
	return e.checkCapAt(e.seatsTaken(identity), identity, grants)
}

func (e *Entrance) checkCapAt(taken occupancy, identity string, grants *signalpb.Grants) *signalpb.Error {
	switch most := int(e.policy.GetMaxParticipants()); {
	case most != 0 && !exempt(grants) && taken.visible >= most:
		return RoomFull(most)
	case taken.all >= MaxParticipants && e.present.Identified(identity) == nil:
		return RoomFull(MaxParticipants)
	}
	return nil
}

// reserveSeat counts one more invitation, and reports whether that must hold a seat.
func (e *Entrance) reserveSeat(taken *occupancy, identity string, grants *signalpb.Grants) (holds bool, refusal *signalpb.Error) {
	if e.hasSeat(identity) {
		return e.invitations.of(identity).GetSeat(), nil
	}
	if refusal := e.checkCapAt(*taken, identity, grants); refusal != nil {
		return false, refusal
	}
	taken.all++
	if !grants.GetHidden() {
		taken.visible++
	}
	return !grants.GetHidden(), nil
}

func (e *Entrance) hasSeat(identity string) bool {
	m := e.present.Identified(identity)
	inRoster := m != nil && !m.Participant.GetGrants().GetHidden()
	admitted := seated(e.Guest(identity)) || e.returning[identity] == signalpb.Guest_STATE_ADMITTED
	return inRoster || admitted || e.invitations.of(identity).GetSeat()
}

// holdsSeat reports whether a join only takes the seat that its identity has already.
func (e *Entrance) holdsSeat(admission *clusterpb.Admission) bool {
	identity := admission.GetParticipant().GetIdentity()
	if i := e.passIndex(identity); i >= 0 && LeadsBack(admission.Pass) && e.keepsSeat(e.passes[i]) {
		return true
	}
	return e.hasSeat(identity)
}

// RoomFull turns away somebody for whom a room has no seat.
func RoomFull(seats int) *signalpb.Error {
	if seats == 1 {
		return refuse(signalpb.Error_CODE_LIMIT, "the room is at its limit of 1 participant")
	}
	return refuse(signalpb.Error_CODE_LIMIT, "the room is at its limit of %d participants", seats)
}

// AwaitsHidden reports whether an identity would hold a seat if it were shown, though it is not in the room.
func (e *Entrance) AwaitsHidden(identity string) bool {
	if guest := e.Guest(identity); guest.GetGuest().GetState() == signalpb.Guest_STATE_ADMITTED {
		return guest.Grants.GetHidden()
	}
	i := e.passIndex(identity)
	return i >= 0 && e.staysHere(e.passes[i]) && !visible(e.passes[i].Pass)
}
