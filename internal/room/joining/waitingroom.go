package joining

import (
	"slices"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func (e *Entrance) index(identity string) int {
	return slices.IndexFunc(e.guests, func(g *logpb.Guest) bool { return g.Guest.GetIdentity() == identity })
}

// Guest returns nil unless an identity waits, or was admitted and has yet to join.
func (e *Entrance) Guest(identity string) *logpb.Guest {
	if i := e.index(identity); i >= 0 {
		return e.guests[i]
	}
	return nil
}

func (e *Entrance) drop(identity string) {
	delete(e.returning, identity)
	if i := e.index(identity); i >= 0 {
		e.guests = slices.Delete(e.guests, i, i+1)
	}
}

// HasVisibleGuests reports whether any guest would be in the roster once she had joined.
func (e *Entrance) HasVisibleGuests() bool {
	return slices.ContainsFunc(e.guests, func(g *logpb.Guest) bool { return !g.Grants.GetHidden() })
}

// Policy returns nil if none has been set.
func (e *Entrance) Policy() *signalpb.Policy { return e.policy }

// Guests returns those who wait, and those who were admitted and have yet to join, oldest first.
func (e *Entrance) Guests() []*signalpb.Guest {
	var guests []*signalpb.Guest
	for _, g := range e.guests {
		guests = append(guests, g.Guest)
	}
	return guests
}

func exempt(grants *signalpb.Grants) bool { return grants.GetModerate() || grants.GetHidden() }

// MakesWait reports whether a policy keeps a guest with some grants in the waiting room.
func MakesWait(policy *signalpb.Policy, grants *signalpb.Grants) bool {
	return grants.GetWait() || !exempt(grants) && (policy.GetWaitingRoom() || policy.GetLocked())
}

// Admitted reports whether an identity has passed the door of this meeting: it was let in as a guest, or has been in the roster.
func (e *Entrance) Admitted(identity string) bool {
	const admitted = signalpb.Guest_STATE_ADMITTED
	return e.Guest(identity).GetGuest().GetState() == admitted || e.returning[identity] == admitted || insider(e.LastSession(identity))
}

// Screen applies the policy to a join with some grants, and reports whether it must wait. Somebody who was sent here passes the door.
func (e *Entrance) Screen(secret []byte, admission *clusterpb.Admission, grants *signalpb.Grants, sentHere bool) (wait bool, refusal *signalpb.Error) {
	identity := admission.Participant.Identity
	_, returning := e.returning[identity]
	waiting := returning || e.Guest(identity) != nil
	known := sentHere || e.Admitted(identity)
	switch {
	case admission.Transport.GetJob() != 0: // The app has sent for this bot.
		return false, nil
	case !known && !exempt(grants) && e.policy.GetLocked() && !waiting:
		return false, refuse(signalpb.Error_CODE_FORBIDDEN, "the room is locked")
	case !known && (MakesWait(e.policy, grants) || e.unplaced(secret, admission)):
		return true, nil
	case e.holdsSeat(admission):
		return false, nil
	}
	return false, e.CheckCap(identity, grants)
}

// unplaced reports a guest who was held by a policy that the log may have lost: one from an earlier
// era whom it has no place for, or one who has waited in a meeting that has none.
func (e *Entrance) unplaced(secret []byte, admission *clusterpb.Admission) bool {
	identity, previous := admission.Participant.Identity, admission.Previous
	if listed := e.Guest(identity); listed != nil {
		return listed.Unplaced
	}
	wasGuest := previous != nil && previous.Participant == 0
	if e.policy == nil && !admission.Grants.GetWait() && (wasGuest || slices.Contains(e.arrivals.GetGuests(), guestHash(secret, admission))) {
		return true
	}
	_, returning := e.returning[identity]
	return !returning && (admission.CarriedOver || wasGuest && e.meetings.BeforeEra(epochs.Epoch(previous.Life)))
}

// EnterWaitingRoom returns the entry that lists a guest, or none if the log has all that it would say.
func (e *Entrance) EnterWaitingRoom(secret []byte, admission *clusterpb.Admission, grants *signalpb.Grants) ([]*logpb.Entry, *signalpb.Error) {
	who := admission.Participant
	switch {
	case e.Guest(who.Identity) != nil:
		return e.noteGuest(secret, admission, nil), nil
	case len(e.guests) >= MaxGuests:
		return nil, refuse(signalpb.Error_CODE_LIMIT, "the waiting room is at its limit of %d guests", MaxGuests)
	}
	entry := GuestEntry(&signalpb.Guest{Identity: who.Identity, Name: who.Name}, signalpb.Guest_STATE_WAITING)
	entry.Detail = &logpb.Entry_Guest{Guest: &logpb.Guest{IssuedUs: admission.IssuedUs, ExpiresUs: admission.ExpiresUs, Unplaced: e.unplaced(secret, admission)}}
	if e.tracksIdentities() {
		entry.GetGuest().Grants = grants
	}
	entry.ClockSkewUs = admission.ClockSkewUs
	return e.noteGuest(secret, admission, []*logpb.Entry{entry}), nil
}

// GuestLeft returns the entry for a guest who has stopped waiting.
func GuestLeft(guest *signalpb.Guest) *logpb.Entry {
	return GuestEntry(guest, signalpb.Guest_STATE_LEFT)
}

// GuestEntry returns the entry that gives a guest a new state.
func GuestEntry(who *signalpb.Guest, state signalpb.Guest_State) *logpb.Entry {
	guest := &signalpb.Guest{Identity: who.Identity, Name: who.Name, State: state}
	return &logpb.Entry{Event: &signalpb.Event{Kind: &signalpb.Event_Guest{Guest: guest}}}
}

// ApplyGuest takes a change in the waiting room. It leaves the removal that a denial causes to ApplyRemoval.
func (e *Entrance) ApplyGuest(guest *signalpb.Guest, entry *logpb.Entry) {
	if guest.State == signalpb.Guest_STATE_WAITING {
		e.noteToken(entry.GetGuest(), entry.TimeUs)
	}
	if guest.State == signalpb.Guest_STATE_LEFT && e.tracksIdentities() {
		e.noteGuestExit(guest.Identity, entry.TimeUs)
	}
	e.applyGuest(guest, entry.GetGuest())
}

func (e *Entrance) applyGuest(guest *signalpb.Guest, token *logpb.Guest) {
	switch listed := e.Guest(guest.Identity); {
	case guest.State == signalpb.Guest_STATE_WAITING:
		delete(e.returning, guest.Identity)
		e.guests = append(e.guests, &logpb.Guest{Guest: guest, IssuedUs: token.GetIssuedUs(), ExpiresUs: token.GetExpiresUs(), Unplaced: token.GetUnplaced(), Grants: token.GetGrants()})
	case listed == nil:
	case guest.State == signalpb.Guest_STATE_ADMITTED:
		e.guests[e.index(guest.Identity)] = &logpb.Guest{Guest: guest, IssuedUs: listed.IssuedUs, ExpiresUs: listed.ExpiresUs, Grants: listed.Grants}
	default:
		e.drop(guest.Identity)
	}
}

// ApplyGuestsGrants replaces those that a listed guest would join with.
func (e *Entrance) ApplyGuestsGrants(identity string, grants *signalpb.Grants) {
	i := e.index(identity)
	g := e.guests[i]
	e.guests[i] = &logpb.Guest{Guest: g.Guest, IssuedUs: g.IssuedUs, ExpiresUs: g.ExpiresUs, Unplaced: g.Unplaced, Grants: grants}
}

// ApplyPolicy replaces the policy.
func (e *Entrance) ApplyPolicy(policy *signalpb.Policy) {
	e.policy = policy
	for i, g := range e.guests {
		if g.Unplaced {
			e.guests[i] = &logpb.Guest{Guest: g.Guest, IssuedUs: g.IssuedUs, ExpiresUs: g.ExpiresUs, Grants: g.Grants}
		}
	}
}
