// Package joining decides who may join a room. It holds what a room remembers of people who are not in it: who waits,
// who has left, who was removed, and which joins have had their turn. Like the rest of the room's state, that is a pure function of the log.
package joining

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Limits on the people whom a room holds and remembers.
const (
	MaxParticipants = 3000
	MaxGuests       = 500 // In the waiting room.
	MaxRemovals     = 10000

	// rememberedDepartures is how many spent secrets a late join is recognised among.
	rememberedDepartures = 1024
)

// Participants is what an Entrance needs to know of those who are in the room.
type Participants interface {
	Identified(identity string) *logpb.Member
	Members() []*logpb.Member
	Size() int
	// People counts those who take a seat.
	People() int
	Version() uint32
}

// Entrance is the part of a room's state that decides joins. Only a log's replay may call the methods named Apply.
type Entrance struct {
	present  Participants
	meetings *epochs.Meetings

	// policy is nil until it is first set. It is replaced and never changed.
	policy *signalpb.Policy
	people *people
	// exits has the ids of the last visible sessions to end, oldest first.
	exits []*logpb.Exit
	// spent has the secrets of the last to leave.
	spent []uint64
	// arrivals is nil in a log of the first two releases.
	arrivals *logpb.Arrivals

	// These are how far wall time, and the app's clock, are known to run ahead of the room's.
	clockSkewUs, issuerAheadUs int64
	// wallAheadUs is that of the entry which is being applied.
	wallAheadUs int64
}

// Restore is the inverse of SaveTo. A snapshot has a list for each group of people.
func Restore(from *logpb.State, present Participants, meetings *epochs.Meetings) Entrance {
	departed := len(from.RecentlyDeparted) + len(from.Decided) + len(from.EarlierDeparted)
	p := &people{byIdentity: make(map[string]*filed, departed), bySecret: make(map[uint64]string, len(from.EarlierDeparted)), attended: from.Attended}
	for _, f := range slices.Concat(from.Decided, from.EarlierDeparted) {
		p.change(f.Identity, func(r *record) { r.last, r.archived = f, true })
	}
	for _, f := range from.RecentlyDeparted {
		p.change(f.Identity, func(r *record) { r.last, r.archived = f, false })
	}
	for _, guest := range from.Guests {
		p.change(guest.Guest.GetIdentity(), func(r *record) { r.guest = guest })
	}
	for _, exit := range from.GuestExits {
		p.change(exit.Identity, func(r *record) { r.guestExit = exit })
	}
	for _, place := range from.Returning {
		p.change(place.Identity, func(r *record) { r.place = place.State })
	}
	for _, kept := range from.TransferTokens {
		p.change(kept.TransferToken.GetParticipant().GetIdentity(), func(r *record) { r.transferToken = kept })
	}
	for _, invitation := range from.Invitations {
		p.change(invitation.Identity, func(r *record) { r.invitation = invitation })
	}
	for _, removal := range from.Removals {
		p.change(removal.Identity, func(r *record) { r.removal = removal })
	}
	for _, readmission := range from.Readmissions {
		p.change(readmission.Identity, func(r *record) { r.readmission = readmission })
	}
	return Entrance{
		present: present, meetings: meetings, policy: from.Policy, people: p, exits: from.SessionExits, spent: from.Departed,
		arrivals: from.Arrivals, clockSkewUs: from.ClockSkewUs, issuerAheadUs: from.IssuerAheadUs,
	}
}

// SaveTo fills in this part of a snapshot, which then shares memory with e.
func (e *Entrance) SaveTo(to *logpb.State) {
	p, last := e.people, func(r *record) *logpb.DepartedParticipant { return r.last }
	to.RecentlyDeparted, to.Decided, to.EarlierDeparted, to.Attended = listOf(p, recent, last), listOf(p, decided, last), listOf(p, dormant, last), p.attended
	to.Guests = listOf(p, waiting, func(r *record) *logpb.Guest { return r.guest })
	to.GuestExits = listOf(p, goneGuests, func(r *record) *logpb.Exit { return r.guestExit })
	to.Returning = listOf(p, returning, func(r *record) *signalpb.Guest { return &signalpb.Guest{Identity: r.identity, State: r.place} })
	to.TransferTokens = listOf(p, moved, func(r *record) *logpb.KeptTransferToken { return r.transferToken })
	to.Invitations = listOf(p, invited, func(r *record) *logpb.Invitation { return r.invitation })
	to.Removals = listOf(p, removed, func(r *record) *logpb.Removal { return r.removal })
	to.Readmissions = listOf(p, readmitted, func(r *record) *logpb.Removal { return r.readmission })
	to.Policy, to.SessionExits, to.Departed, to.Arrivals = e.policy, e.exits, e.spent, e.arrivals
	to.ClockSkewUs, to.IssuerAheadUs = e.clockSkewUs, e.issuerAheadUs
}

// RemembersUntilUs is when, on the room's clock, the last repeat of a join or the last removed participant's token stops depending on the log.
func (e *Entrance) RemembersUntilUs() int64 {
	untilUs := e.arrivals.GetGuestsUntilUs()
	for r := range e.people.all(removed) {
		untilUs = max(untilUs, r.removal.ExpiresUs, r.removal.UntilUs)
	}
	for r := range e.people.all(readmitted) {
		untilUs = max(untilUs, r.readmission.UntilUs)
	}
	return untilUs
}

// ApplyJoin ends all that waited for an identity, and returns the record of its last session, which may be nil.
func (e *Entrance) ApplyJoin(identity string, token *logpb.Credentials, nowUs int64) *logpb.DepartedParticipant {
	e.noteToken(token, nowUs)
	r := e.recall(identity)
	if hash := r.last.GetInterrupted(); hash != 0 && e.arrivals != nil {
		e.noteEnded(hash)
	}
	if r.removal != nil && e.tracksIdentities() {
		r.removal = proto.CloneOf(r.removal)
		r.removal.Returned = true
	}
	e.people.put(record{identity: identity, guestExit: r.guestExit, invitation: afterJoin(r.invitation, token), removal: r.removal, readmission: r.readmission})
	return r.last
}

// ApplyFinalEnd forgets a meeting that no other continues. It cannot wait for the next one's start, whose first join is decided before that.
func (e *Entrance) ApplyFinalEnd() {
	e.policy, e.exits, e.people.attended = nil, nil, nil
	e.people.changeAll(func(r *record) {
		*r = record{identity: r.identity, transferToken: r.transferToken, invitation: r.invitation, removal: r.removal, readmission: r.readmission}
	}, recent, decided, dormant, goneGuests, returning)
}

// ApplyFreshStart takes the start of a meeting that continues no other.
func (e *Entrance) ApplyFreshStart(nowUs int64) {
	if !e.tracksIdentities() {
		e.issuerAheadUs = 0
	}
	e.people.changeAll(func(r *record) {
		if !CarriesOver(r.removal, nowUs) {
			r.removal = nil
		}
		if !CarriesOver(r.readmission, nowUs) {
			r.readmission = nil
		}
	}, removed, readmitted)
}

// ApplyEmptyWaitingRoom drops every guest, and keeps the policy.
func (e *Entrance) ApplyEmptyWaitingRoom() {
	e.people.changeAll(func(r *record) { r.guest = nil }, waiting) //mutant:keep-policy
}

func (e *Entrance) tracksIdentities() bool { return e.present.Version() >= version.AbsentPeople }

func refuse(code signalpb.Error_Code, format string, args ...any) *signalpb.Error {
	return &signalpb.Error{Code: code, Message: fmt.Sprintf(format, args...)}
}
