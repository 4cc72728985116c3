package room

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// entrance is the state that decides who may join: the policy, and the waiting room.
type entrance struct {
	// policy is nil until it is first set. It and each guest are replaced and never changed.
	policy *signalpb.Policy
	// guests are those who wait, or were admitted and have yet to join, oldest first.
	guests []*logpb.Guest
	// returning has those whom a new era put out, until they are back.
	returning places
	// hidden counts the hidden participants.
	hidden int
}

func (e *entrance) index(identity string) int {
	return slices.IndexFunc(e.guests, func(g *logpb.Guest) bool { return g.Guest.GetIdentity() == identity })
}

// find returns nil if the identity is not listed.
func (e *entrance) find(identity string) *logpb.Guest {
	if i := e.index(identity); i >= 0 {
		return e.guests[i]
	}
	return nil
}

func (e *entrance) drop(identity string) {
	delete(e.returning, identity)
	if i := e.index(identity); i >= 0 {
		e.guests = slices.Delete(e.guests, i, i+1)
	}
}

// Policy returns nil if none has been set.
func (s *State) Policy() *signalpb.Policy { return s.entrance.policy }

// Guests returns those who wait, and those who were admitted and have yet to join, oldest first.
func (s *State) Guests() []*signalpb.Guest {
	var guests []*signalpb.Guest
	for _, g := range s.entrance.guests {
		guests = append(guests, g.Guest)
	}
	return guests
}

// Occupied reports whether anybody is in the meeting or waits for it. Hidden
// participants do not count, so that a recorder does not keep a meeting going.
func (s *State) Occupied() bool { return s.visible() > 0 || len(s.entrance.guests) > 0 }

func (s *State) visible() int { return len(s.members) - s.entrance.hidden }

// seatsHeld counts those, besides one, who were admitted or are returning, and have yet to join.
func (e *entrance) seatsHeld(besides string) (seats int) {
	for _, g := range e.guests {
		if g.Guest.GetState() == signalpb.Guest_STATE_ADMITTED && g.Guest.Identity != besides {
			seats++
		}
	}
	return seats + e.returning.seats(besides)
}

// checkCap refuses an identity that holds no seat, unless there is one for it.
func (s *State) checkCap(identity string) *signalpb.Error {
	most, held := int(s.entrance.policy.GetMaxParticipants()), s.entrance.seatsHeld(identity)
	if most == 0 || s.visible()+held < most {
		if most = MaxParticipants; len(s.members)+held < most {
			return nil
		}
	}
	return refuse(signalpb.Error_CODE_LIMIT, "the room is at its limit of %d participants", most)
}

func exempt(grants *signalpb.Grants) bool { return grants.GetModerate() || grants.GetHidden() }

// MakesWait reports whether a policy keeps a guest with some grants in the waiting room.
func MakesWait(policy *signalpb.Policy, grants *signalpb.Grants) bool {
	return grants.GetWait() || !exempt(grants) && (policy.GetWaitingRoom() || policy.GetLocked())
}

// screen applies the policy to a join with some grants, and reports whether it must wait.
func (s *State) screen(secret []byte, admission *clusterpb.Admission, grants *signalpb.Grants, former *logpb.Former) (wait bool, refusal *signalpb.Error) {
	identity := admission.Participant.Identity
	policy, guest := s.entrance.policy, s.entrance.find(identity).GetGuest()
	place, returning := s.entrance.returning[identity]
	admitted := guest.GetState() == signalpb.Guest_STATE_ADMITTED || place == signalpb.Guest_STATE_ADMITTED
	known := former != nil && !former.Removed || admitted
	switch {
	case !known && !exempt(grants) && policy.GetLocked() && guest == nil && !returning:
		return false, refuse(signalpb.Error_CODE_FORBIDDEN, "the room is locked")
	case !known && (MakesWait(policy, grants) || s.unplaced(secret, admission)):
		return true, nil
	case exempt(grants) || admitted || s.byIdentity[identity] != 0:
		return false, nil
	}
	return false, s.checkCap(identity)
}

// unplaced reports a guest who was held by a policy that the log may have lost: one from an earlier
// era whom it has no place for, or one who has waited in a meeting that has none.
func (s *State) unplaced(secret []byte, admission *clusterpb.Admission) bool {
	identity, previous := admission.Participant.Identity, admission.Previous
	if listed := s.entrance.find(identity); listed != nil {
		return listed.Unplaced
	}
	wasGuest := previous != nil && previous.Participant == 0
	if s.entrance.policy == nil && !admission.Grants.GetWait() && (wasGuest || slices.Contains(s.arrivals.GetGuests(), guestHash(secret, admission))) {
		return true
	}
	_, returning := s.entrance.returning[identity]
	return !returning && (admission.CarriedOver || wasGuest && s.beforeEra(Epoch(previous.Life)))
}

func (e *entrance) setPolicy(policy *signalpb.Policy) {
	e.policy = policy
	for i, g := range e.guests {
		if g.Unplaced {
			e.guests[i] = &logpb.Guest{Guest: g.Guest, IssuedUs: g.IssuedUs, ExpiresUs: g.ExpiresUs}
		}
	}
}

// enterWaitingRoom returns the entry that lists a guest, or none if the log has all that it would say.
func (s *State) enterWaitingRoom(secret []byte, admission *clusterpb.Admission) ([]*logpb.Entry, *signalpb.Error) {
	who := admission.Participant
	switch {
	case s.entrance.find(who.Identity) != nil:
		return s.noteGuest(secret, admission, nil), nil
	case len(s.entrance.guests) >= MaxGuests:
		return nil, refuse(signalpb.Error_CODE_LIMIT, "the waiting room is at its limit of %d guests", MaxGuests)
	}
	entry := guestEntry(&signalpb.Guest{Identity: who.Identity, Name: who.Name}, signalpb.Guest_STATE_WAITING)
	entry.Detail = &logpb.Entry_Guest{Guest: &logpb.Guest{IssuedUs: admission.IssuedUs, ExpiresUs: admission.ExpiresUs, Unplaced: s.unplaced(secret, admission)}}
	entry.ClockSkewUs = admission.ClockSkewUs
	return s.noteGuest(secret, admission, []*logpb.Entry{entry}), nil
}

// GuestLeft returns the entry for a guest who has stopped waiting.
func GuestLeft(guest *signalpb.Guest) *logpb.Entry {
	return guestEntry(guest, signalpb.Guest_STATE_LEFT)
}

func guestEntry(who *signalpb.Guest, state signalpb.Guest_State) *logpb.Entry {
	guest := &signalpb.Guest{Identity: who.Identity, Name: who.Name, State: state}
	return &logpb.Entry{Event: &signalpb.Event{Kind: &signalpb.Event_Guest{Guest: guest}}}
}

func (d decision) admit(admit *signalpb.Admit) *signalpb.Error {
	if refusal := needs(d.grants.GetModerate(), "moderate"); refusal != nil {
		return refusal
	}
	guest := d.entrance.find(admit.GetIdentity()).GetGuest()
	switch {
	// An admission can be taken back until the guest has joined.
	case guest == nil, guest.State != signalpb.Guest_STATE_WAITING && !admit.Deny:
		return refuse(signalpb.Error_CODE_NOT_FOUND, "nobody in the waiting room has the identity %s", quoted(admit.GetIdentity()))
	case !admit.Deny:
		d.entry.Event.Kind = guestEntry(guest, signalpb.Guest_STATE_ADMITTED).Event.Kind
		return d.checkCap(guest.Identity)
	}
	d.entry.Event.Kind = guestEntry(guest, signalpb.Guest_STATE_DENIED).Event.Kind
	return nil
}

// CheckPolicy returns why no room would take a policy, or nil.
func CheckPolicy(policy *signalpb.Policy) *signalpb.Error {
	if most := policy.GetMaxParticipants(); most > MaxParticipants {
		return refuse(signalpb.Error_CODE_LIMIT, "max_participants is %d, over the limit of %d", most, MaxParticipants)
	}
	if seconds, most := policy.GetEmptyTimeout(), uint32(MaxEmptyTimeout/time.Second); seconds > most {
		return refuse(signalpb.Error_CODE_LIMIT, "empty_timeout is %d seconds, over the limit of %d", seconds, most)
	}
	return nil
}

func (d decision) setPolicy(change *signalpb.Policy) *signalpb.Error {
	if refusal := cmp.Or(needs(d.grants.GetModerate(), "moderate"), CheckPolicy(change)); refusal != nil {
		return refusal
	}
	if change.EmptyTimeout != nil && d.Version() < savingVersion {
		return EmptyTimeoutTooNew()
	}
	d.entry.Event.Kind = &signalpb.Event_Policy{Policy: changedPolicy(d.entrance.policy, change)}
	return nil
}

func (s *State) applyGuest(guest *signalpb.Guest, entry *logpb.Entry) {
	if listed := s.entrance.find(guest.Identity); guest.State == signalpb.Guest_STATE_WAITING {
		s.noteToken(entry.GetGuest(), entry.TimeUs)
	} else if listed != nil && guest.State == signalpb.Guest_STATE_DENIED {
		s.bar(guest.Identity, listed, entry.TimeUs)
	}
	s.entrance.applyGuest(guest, entry.GetGuest())
}

func (e *entrance) applyGuest(guest *signalpb.Guest, token *logpb.Guest) {
	switch listed := e.find(guest.Identity); {
	case guest.State == signalpb.Guest_STATE_WAITING:
		delete(e.returning, guest.Identity)
		e.guests = append(e.guests, &logpb.Guest{Guest: guest, IssuedUs: token.GetIssuedUs(), ExpiresUs: token.GetExpiresUs(), Unplaced: token.GetUnplaced()})
	case listed == nil:
	case guest.State == signalpb.Guest_STATE_ADMITTED:
		e.guests[e.index(guest.Identity)] = &logpb.Guest{Guest: guest, IssuedUs: listed.IssuedUs, ExpiresUs: listed.ExpiresUs}
	default:
		e.drop(guest.Identity)
	}
}
