package joining

import (
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Everybody who is not hidden takes a seat. A moderator gets one even in a full room.

// holdsSeat reports whether a seat is kept for an identity that was admitted, invited or shown, or is returning, and has yet to join.
func (r record) holdsSeat() bool {
	asGuest := r.admittedGuest() && !r.guest.Grants.GetHidden()
	forStage := r.staysHere() && visible(r.transferToken.TransferToken)
	return asGuest || forStage || r.place == signalpb.Guest_STATE_ADMITTED || r.invitation.GetSeat()
}

// holdsPlaceOnly reports whether an invitation keeps one of the MaxParticipants places for somebody who needs no seat.
func (r record) holdsPlaceOnly() bool { return r.invitation.GetBytes() != 0 && !r.holdsSeat() }

func (r record) admittedGuest() bool {
	return r.guest.GetGuest().GetState() == signalpb.Guest_STATE_ADMITTED
}

// staysHere reports whether an identity is being shown or hidden in this meeting.
func (r record) staysHere() bool {
	return r.transferToken != nil && r.transferToken.TransferToken.To == "" && r.transferToken.TransferToken.FromMeetingId == r.last.GetMeetingId()
}

// visible reports whether the holder of a transfer token will be in the roster.
func visible(transferToken *logpb.TransferToken) bool {
	if change := transferToken.Decided.GetOverride().GetChange(); change != nil && change.Hidden != nil {
		return !*change.Hidden
	}
	return !transferToken.Grants.GetHidden()
}

// SeatsHeld counts those that are kept for others than one identity.
func (e *Entrance) SeatsHeld(besides string) int {
	if e.people.of(besides).holdsSeat() {
		return e.people.count(seated) - 1
	}
	return e.people.count(seated)
}

// PlacesHeld is SeatsHeld with those for hidden people too.
func (e *Entrance) PlacesHeld(besides string) int {
	held := e.SeatsHeld(besides) + e.people.count(unseated)
	if e.people.of(besides).holdsPlaceOnly() {
		return held - 1
	}
	return held
}

// occupancy counts the seats that are taken or held, and with those the hidden participants too.
type occupancy struct{ visible, all int }

func (e *Entrance) seatsTaken(besides string) occupancy {
	return occupancy{visible: e.present.People() + e.SeatsHeld(besides), all: e.present.Size() + e.PlacesHeld(besides)}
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
		return e.people.of(identity).holdsSeat(), nil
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
	return m != nil && !m.Participant.GetGrants().GetHidden() || e.people.of(identity).holdsSeat()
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
	r := e.people.of(identity)
	return (r.admittedGuest() || r.staysHere()) && !r.holdsSeat()
}
