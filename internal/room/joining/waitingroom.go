package joining

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Guest returns nil unless an identity waits, or was admitted and has yet to join.
func (e *Entrance) Guest(identity string) *logpb.Guest { return e.people.of(identity).guest }

// StoppedWaiting reports whether an identity has left the waiting room, and has not got in since.
func (e *Entrance) StoppedWaiting(identity string) bool {
	return e.people.of(identity).guestExit != nil && !insider(e.LastSession(identity))
}

// WaitedLately reports whether an identity is a guest, or was until so recently that her client may still be finding its way back.
func (e *Entrance) WaitedLately(identity string) bool {
	return e.Guest(identity) != nil ||
		e.people.of(identity).guestExit.GetTimeUs() != 0 //mutant:guests-grace
}

// HasVisibleGuests reports whether any guest would be in the roster once she had joined.
func (e *Entrance) HasVisibleGuests() bool {
	return e.people.anyIn(waiting, func(r *record) bool { return !r.guest.Grants.GetHidden() })
}

// Policy returns nil if none has been set.
func (e *Entrance) Policy() *signalpb.Policy { return e.policy }

// Guests returns those who wait, and those who were admitted and have yet to join, oldest first.
func (e *Entrance) Guests() []*signalpb.Guest {
	return listOf(e.people, waiting, func(r *record) *signalpb.Guest { return r.guest.Guest })
}

func exempt(grants *signalpb.Grants) bool { return grants.GetModerate() || grants.GetHidden() }

// MakesWait reports whether a policy keeps a guest with some grants in the waiting room.
func MakesWait(policy *signalpb.Policy, grants *signalpb.Grants) bool {
	shut := policy.GetWaitingRoom() || policy.GetLocked()
	return grants.GetWait() || shut && !exempt(grants)
}

// Admitted reports whether an identity has passed the door of this meeting: it was let in as a guest, or has been in the roster.
func (e *Entrance) Admitted(identity string) bool {
	r := e.people.of(identity)
	return r.admittedGuest() || r.place == signalpb.Guest_STATE_ADMITTED || insider(e.LastSession(identity))
}

// Screen applies the policy to a join with some grants, and reports whether it must wait. Somebody who was sent here passes the door.
// An agent needs no seat.
func (e *Entrance) Screen(secret []byte, admission *clusterpb.Admission, grants *signalpb.Grants, sentHere, isAgent bool) (wait bool, refusal *signalpb.Error) {
	identity := admission.Participant.Identity
	cameBeforeLock := e.Guest(identity) != nil || e.people.of(identity).place != 0
	lockedOut := e.policy.GetLocked() && !exempt(grants) && !cameBeforeLock
	known := sentHere || e.Admitted(identity)
	switch {
	case admission.Transport.GetJob() != 0: // The app has sent for this bot.
		return false, nil
	case !known && lockedOut:
		return false, refuse(signalpb.Error_CODE_FORBIDDEN, "the room is locked")
	case !known && (MakesWait(e.policy, grants) || e.unplaced(secret, admission)):
		return true, nil
	case isAgent, e.hasSeat(identity):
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
	nothingMakesWait := e.policy == nil && !admission.Grants.GetWait()
	if nothingMakesWait && (wasGuest || slices.Contains(e.arrivals.GetGuests(), guestHash(secret, admission))) {
		return true
	}
	waitedBeforeEra := admission.CarriedOver || wasGuest && e.meetings.BeforeEra(epochs.Epoch(previous.Life))
	return waitedBeforeEra && e.people.of(identity).place == 0
}

// EnterWaitingRoom returns the entry that lists a guest, or none if the log has all that it would say.
func (e *Entrance) EnterWaitingRoom(secret []byte, admission *clusterpb.Admission, grants *signalpb.Grants) ([]*logpb.Entry, *signalpb.Error) {
	who := admission.Participant
	switch {
	case e.Guest(who.Identity) != nil:
		return e.noteGuest(secret, admission, nil), nil
	case e.people.count(waiting) >= MaxGuests:
		return nil, refuse(signalpb.Error_CODE_LIMIT, "the waiting room is at its limit of %d guests", MaxGuests)
	}
	entry := GuestEntry(&signalpb.Guest{Identity: who.Identity, Name: who.Name}, signalpb.Guest_STATE_WAITING)
	entry.Detail = &logpb.Entry_Guest{Guest: &logpb.Guest{IssuedUs: admission.IssuedUs, ExpiresUs: admission.ExpiresUs, Grants: grants, Unplaced: e.unplaced(secret, admission)}}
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

// ApplyGuest takes a change in the waiting room. A denial is a removal too.
func (e *Entrance) ApplyGuest(guest *signalpb.Guest, entry *logpb.Entry) {
	switch listed := e.Guest(guest.Identity); {
	case guest.State == signalpb.Guest_STATE_WAITING:
		e.noteToken(entry.GetGuest(), entry.TimeUs)
	case guest.State == signalpb.Guest_STATE_DENIED && listed != nil:
		e.ApplyRemoval(guest.Identity, listed, entry.TimeUs)
	case guest.State == signalpb.Guest_STATE_LEFT && e.tracksIdentities():
		e.people.change(guest.Identity, func(r *record) { r.guestExit = nil }) // She is now the newest to have left.
		e.people.change(guest.Identity, func(r *record) { r.guestExit = &logpb.Exit{Identity: guest.Identity, TimeUs: entry.TimeUs} })
	}
	e.setGuest(guest, entry.GetGuest())
}

func (e *Entrance) setGuest(guest *signalpb.Guest, token *logpb.Guest) {
	r := e.people.of(guest.Identity)
	switch listed := r.guest; {
	case guest.State == signalpb.Guest_STATE_WAITING:
		r.guest = &logpb.Guest{Guest: guest, IssuedUs: token.GetIssuedUs(), ExpiresUs: token.GetExpiresUs(), Grants: token.GetGrants(), Unplaced: token.GetUnplaced()}
		r.place = 0
	case guest.State == signalpb.Guest_STATE_ADMITTED && listed != nil:
		r.guest = &logpb.Guest{Guest: guest, IssuedUs: listed.IssuedUs, ExpiresUs: listed.ExpiresUs, Grants: listed.Grants}
	default:
		r.guest = nil
	}
	e.people.put(r)
}

// ApplyGuestsGrants replaces those that a listed guest would join with.
func (e *Entrance) ApplyGuestsGrants(identity string, grants *signalpb.Grants) {
	r := e.people.of(identity)
	r.guest = proto.CloneOf(r.guest)
	r.guest.Grants = grants
	e.people.put(r)
}

// ApplyPolicy replaces the policy, which then holds for every guest.
func (e *Entrance) ApplyPolicy(policy *signalpb.Policy) {
	e.policy = policy
	e.people.changeAll(func(r *record) {
		r.guest = &logpb.Guest{Guest: r.guest.Guest, IssuedUs: r.guest.IssuedUs, ExpiresUs: r.guest.ExpiresUs, Grants: r.guest.Grants}
	}, waiting)
}
